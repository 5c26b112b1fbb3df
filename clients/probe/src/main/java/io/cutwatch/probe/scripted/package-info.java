/** The probe under a script's control, for traces and simulations. Applications do not use it. */
package io.cutwatch.probe.scripted;
