package io.cutwatch.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.cutwatch.node.Patience;
import io.cutwatch.wire.Address;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.regex.Pattern;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogEntry;

/** Headless Chromium. Opening it skips the test where it or its driver is not on the PATH. */
final class Browser implements AutoCloseable {
  /** It warns that it lacks a DevTools binding, which is not used. */
  private static final Logger SELENIUM_LOG = Logger.getLogger("org.openqa.selenium");

  private final ChromeDriver driver;

  /** Chromium leaves files behind, so it gets a temporary directory that the caller deletes. */
  Browser(Path temporary, String... arguments) {
    SELENIUM_LOG.setLevel(Level.SEVERE);
    var options = new ChromeOptions().setBinary(onPath("chromium"));
    options.addArguments(
        "--headless",
        "--window-size=1300,1100",
        "--disable-gpu",
        "--disable-quic",
        "--disable-dev-shm-usage",
        "--no-first-run",
        "--disable-background-networking",
        "--disable-component-update",
        "--disable-sync");
    options.addArguments(arguments);
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    var service =
        new ChromeDriverService.Builder()
            .usingDriverExecutable(onPath("chromedriver"))
            .withEnvironment(Map.of("TMPDIR", temporary.toString()));
    driver = new ChromeDriver(service.build(), options);
  }

  private static File onPath(String program) {
    List<File> found =
        Pattern.compile(File.pathSeparator)
            .splitAsStream(System.getenv("PATH"))
            .map(directory -> new File(directory, program))
            .filter(File::canExecute)
            .toList();
    assumeTrue(!found.isEmpty(), program + " is not on the PATH");
    return found.get(0);
  }

  void open(Address node, String place) {
    open("http://" + node + "/#" + place);
  }

  void open(String url) {
    driver.get(url);
  }

  /** What is left of the elements that match once hidden ones are taken away. */
  long countShown(String selector) {
    return driver.findElements(By.cssSelector(selector)).stream()
        .filter(WebElement::isDisplayed)
        .count();
  }

  Object evaluate(String expression) {
    return Objects.requireNonNull(driver.executeScript("return " + expression));
  }

  void pointAt(String selector) {
    new Actions(driver).moveToElement(driver.findElement(By.cssSelector(selector))).perform();
  }

  void clickWherePointing() {
    new Actions(driver).click().perform();
  }

  /** Of all the elements that match. */
  String text(String selector) {
    return String.valueOf(
        driver.executeScript(
            "return [...document.querySelectorAll(arguments[0])].map(e => e.textContent).join('|')",
            selector));
  }

  int count(String selector) {
    return driver.findElements(By.cssSelector(selector)).size();
  }

  void await(String selector, String expected) {
    try {
      Patience.eventually(selector + " shows", () -> text(selector).contains(expected));
    } catch (AssertionError timedOut) {
      assertThat(text(selector)).as("%s, with errors %s", selector, errors()).contains(expected);
    }
  }

  void click(String selector) {
    click(driver.findElement(By.cssSelector(selector)));
  }

  /**
   * The driver aims and clicks in separate steps, between which an answer may move the page. So a
   * link is aimed at and followed in one. It must still be what a pointer there would hit.
   */
  private void click(WebElement element) {
    if (!element.getTagName().equals("a")) {
      element.click();
      return;
    }
    String aimAndFollow =
        """
        const link = arguments[0];
        link.scrollIntoView({block: "center"});
        const box = link.getClientRects()[0];
        const hit = document.elementFromPoint(box.x + box.width / 2, box.y + box.height / 2);
        hit.dispatchEvent(new MouseEvent("click", {bubbles: true, cancelable: true}));
        return link.contains(hit);
        """;
    assertThat(driver.executeScript(aimAndFollow, element)).as("the link is hit").isEqualTo(true);
  }

  void doubleClick(String selector) {
    new Actions(driver).doubleClick(driver.findElement(By.cssSelector(selector))).perform();
  }

  void clickLink(String text) {
    click(driver.findElement(By.partialLinkText(text)));
  }

  /** For what is too thin for a pointer to hit every time. */
  void activate(String selector) {
    driver.executeScript(
        "document.querySelector(arguments[0]).dispatchEvent(new MouseEvent('click'))", selector);
  }

  void type(String selector, String text) {
    driver.findElement(By.cssSelector(selector)).clear();
    press(selector, text);
  }

  void press(String selector, String keys) {
    driver.findElement(By.cssSelector(selector)).sendKeys(keys);
  }

  /** Script errors and breaches of the content security policy, since the last call. */
  List<String> errors() {
    return driver.manage().logs().get("browser").getAll().stream()
        .map(LogEntry::getMessage)
        .filter(message -> !message.contains("Failed to load resource"))
        .toList();
  }

  void screenshot(String name) throws IOException {
    Path directory = Files.createDirectories(Path.of("target", "screenshots"));
    Files.write(directory.resolve(name + ".png"), driver.getScreenshotAs(OutputType.BYTES));
  }

  @Override
  public void close() {
    driver.quit();
  }
}
