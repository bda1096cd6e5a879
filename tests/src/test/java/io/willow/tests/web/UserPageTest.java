package io.willow.tests.web;

import static io.willow.tests.web.Browser.getSection;
import static org.assertj.core.api.Assertions.assertThat;

import io.willow.tests.TestCluster;
import io.willow.tests.access.TestUser;
import org.junit.jupiter.api.Test;

class UserPageTest {
  @Test
  void showsOnlyTheUsersJobsUntilItsTokenIsRevoked() {
    try (TestCluster cluster =
        TestCluster.start("--coordinators=1", "--workers=1", "--worker-memory=256m")) {
      TestUser user = TestUser.create(cluster, "analyst");
      cluster.queryRows(
          "CREATE TABLE secret (n INT); GRANT CREATE ON DATABASE a TO " + user.name());
      user.queryRows("CREATE TABLE a.visible (n INT)");
      try (Browser browser = new Browser(user.token())) {
        browser.openUrl(user.urls().getFirst());
        browser.waitForText(getSection("jobs"), "a.visible");
        assertThat(browser.getText("body")).contains(user.name()).doesNotContain("secret");

        int promptCount = browser.promptCount.get();
        cluster.getClient().dropUser(user.name());
        browser.waitForText("#banner", "has been revoked");
        browser.waitForScript("/is ([5-9]|\\d\\d).* s old/.test(banner.innerText)");
        assertThat(browser.getText("#banner")).contains("has been revoked");
        assertThat(browser.promptCount).hasValue(promptCount);
      }
    }
  }
}
