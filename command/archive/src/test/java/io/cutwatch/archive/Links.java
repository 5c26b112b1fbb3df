package io.cutwatch.archive;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.commonmark.ext.heading.anchor.IdGenerator;
import org.commonmark.node.AbstractVisitor;
import org.commonmark.node.Code;
import org.commonmark.node.Heading;
import org.commonmark.node.Image;
import org.commonmark.node.Link;
import org.commonmark.node.Node;
import org.commonmark.node.Text;
import org.commonmark.parser.Parser;

/** The links of all Markdown pages in a tree. Those to other sites are not followed. */
final class Links {
  private final Path root;
  private final Map<Path, Page> pages = new TreeMap<>();

  private Links(Path root) throws IOException {
    this.root = root;
    read(root);
  }

  /** Each link to a file or a heading that the tree lacks, after the name of its page. */
  static List<String> deadIn(Path tree) throws IOException {
    assertThat(tree.resolve("README.md")).isRegularFile();
    return new Links(tree.toRealPath()).dead();
  }

  private void read(Path directory) throws IOException {
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory)) {
      for (Path entry : entries) {
        String name = entry.getFileName().toString();
        if (name.startsWith(".") || name.equals("target") || name.equals("node_modules")) {
          continue;
        }
        if (Files.isDirectory(entry, LinkOption.NOFOLLOW_LINKS)) {
          read(entry);
        } else if (name.endsWith(".md")) {
          var page = new Page();
          Parser.builder().build().parse(Files.readString(entry)).accept(page);
          pages.put(entry, page);
        }
      }
    }
  }

  private List<String> dead() {
    List<String> dead = new ArrayList<>();
    pages.forEach(
        (file, page) ->
            page.links.stream()
                .filter(link -> !link.isAbsolute() && !arrives(file, link))
                .forEach(link -> dead.add(root.relativize(file) + ": " + link)));
    return dead;
  }

  private boolean arrives(Path from, URI link) {
    Path target = link.getPath().isEmpty() ? from : from.resolveSibling(link.getPath()).normalize();
    Page page = pages.get(target);
    if (page == null) {
      return target.startsWith(root) && Files.exists(target);
    }
    return link.getFragment() == null || page.anchors.contains(link.getFragment());
  }

  private static final class Page extends AbstractVisitor {
    final List<URI> links = new ArrayList<>();
    final List<String> anchors = new ArrayList<>();
    private final IdGenerator ids = IdGenerator.builder().build();

    @Override
    public void visit(Heading heading) {
      anchors.add(ids.generateId(textOf(heading)));
      visitChildren(heading);
    }

    @Override
    public void visit(Link link) {
      links.add(URI.create(link.getDestination()));
      visitChildren(link);
    }

    @Override
    public void visit(Image image) {
      links.add(URI.create(image.getDestination()));
    }

    private static String textOf(Node node) {
      if (node instanceof Text text) {
        return text.getLiteral();
      }
      if (node instanceof Code code) {
        return code.getLiteral();
      }
      var all = new StringBuilder();
      for (Node child = node.getFirstChild(); child != null; child = child.getNext()) {
        all.append(textOf(child));
      }
      return all.toString();
    }
  }
}
