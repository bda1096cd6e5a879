package io.willow.tests.web;

import io.willow.tests.TestCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.UnexpectedAlertBehaviour;
import org.openqa.selenium.UsernameAndPassword;
import org.openqa.selenium.bidi.browsingcontext.BrowsingContext;
import org.openqa.selenium.bidi.browsingcontext.ReadinessState;
import org.openqa.selenium.bidi.module.Network;
import org.openqa.selenium.bidi.network.AddInterceptParameters;
import org.openqa.selenium.bidi.network.InterceptPhase;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Headless Chromium, whose sign-in prompt is answered with a token. */
final class Browser implements AutoCloseable {
  final ChromeDriver driver;
  final AtomicInteger promptCount = new AtomicInteger();

  Browser(String token, String... arguments) {
    ChromeOptions options =
        new ChromeOptions()
            .addArguments(
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--window-size=1440,1000",
                "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")
            .addArguments(arguments);
    options.enableBiDi().setUnhandledPromptBehaviour(UnexpectedAlertBehaviour.ACCEPT);
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    File executable =
        Stream.of(System.getenv("PATH").split(":"))
            .map(directory -> new File(directory, "chromedriver"))
            .filter(File::canExecute)
            .findFirst()
            .orElseThrow();
    driver =
        new ChromeDriver(
            new ChromeDriverService.Builder().usingDriverExecutable(executable).build(), options);
    Network network = new Network(driver);
    network.addIntercept(new AddInterceptParameters(InterceptPhase.AUTH_REQUIRED));
    network.onAuthRequired(
        prompt -> {
          promptCount.incrementAndGet();
          network.continueWithAuth(
              prompt.getRequest().getRequestId(), new UsernameAndPassword("operator", token));
        });
  }

  /** Unlike {@code driver.get}, this leaves the driver free to answer the sign-in prompt. */
  void openUrl(String url) {
    BrowsingContext context = new BrowsingContext(driver, driver.getWindowHandle());
    context.navigate("about:blank", ReadinessState.COMPLETE);
    context.navigate(url, ReadinessState.COMPLETE);
  }

  /** Returns the text of the first element that matches {@code selector}, or "" without one. */
  String getText(String selector) {
    return (String)
        driver.executeScript(
            "return document.querySelector(arguments[0])?.innerText ?? ''", selector);
  }

  void waitForText(String selector, String text) {
    TestCluster.waitUntil(selector + " shows " + text, () -> getText(selector).contains(text));
  }

  void waitForScript(String condition) {
    TestCluster.waitUntil(
        condition, () -> Boolean.TRUE.equals(driver.executeScript("return " + condition)));
  }

  int countElements(String selector) {
    return driver.findElements(By.cssSelector(selector)).size();
  }

  /** Clicks the first link or button of a section whose text starts with {@code text}. */
  void clickControl(String sectionKey, String text) {
    waitForText(getSection(sectionKey), text);
    driver
        .findElement(
            By.xpath(
                "//section[@data-key='%s']//*[self::a or self::button][starts-with(., '%s')]"
                    .formatted(sectionKey, text)))
        .click();
  }

  static String getSection(String key) {
    return "section[data-key='" + key + "']";
  }

  void saveScreenshot(String name) throws IOException {
    Files.write(
        Files.createDirectories(TestCluster.HOME.resolve("tests/target/screenshots"))
            .resolve(name + ".png"),
        driver.getScreenshotAs(OutputType.BYTES));
  }

  @Override
  public void close() {
    driver.quit();
  }
}
