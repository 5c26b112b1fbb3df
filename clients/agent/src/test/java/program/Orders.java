package program;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;

/** Carries out the lines of standard input, and answers each. */
final class Orders {
  private Orders() {}

  interface Servant {
    void obey(String[] words) throws Exception;
  }

  static void serve(Servant servant) throws IOException {
    var lines = new BufferedReader(new InputStreamReader(System.in));
    for (String line = lines.readLine(); line != null; line = lines.readLine()) {
      try {
        servant.obey(line.split(" "));
        System.out.println("ok");
      } catch (Exception e) {
        System.out.println(e);
      }
    }
    System.exit(0);
  }
}
