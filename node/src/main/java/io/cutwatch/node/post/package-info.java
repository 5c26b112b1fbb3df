/** Carries letters between the lanes of a spread run and its indexers. */
package io.cutwatch.node.post;
