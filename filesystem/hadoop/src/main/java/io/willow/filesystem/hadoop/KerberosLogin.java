package io.willow.filesystem.hadoop;

import io.willow.columnar.ErrorCode;
import io.willow.columnar.WillowException;
import java.io.IOException;
import java.security.PrivilegedAction;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.HashSet;
import java.util.Properties;
import java.util.Set;
import javax.security.auth.RefreshFailedException;
import javax.security.auth.Subject;
import javax.security.auth.kerberos.KerberosTicket;
import javax.security.sasl.SaslException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.security.SecurityUtil;
import org.apache.hadoop.security.UserGroupInformation;
import org.jspecify.annotations.Nullable;

/**
 * Logs this node in from a keytab or a ticket cache. Hadoop's client logs in again from the same
 * source whenever a connection finds the ticket expired.
 */
final class KerberosLogin {
  private static final Duration RENEWAL_CHECK_INTERVAL = Duration.ofSeconds(2);

  private final Configuration configuration;
  private final @Nullable String principal;
  private final @Nullable String keytab;
  private final @Nullable String ticketCache;
  private boolean isLoggedIn;
  private @Nullable Subject cacheSubject;

  KerberosLogin(Properties settings, Configuration configuration) {
    this.configuration = configuration;
    principal = settings.getProperty("hdfs.kerberos.principal");
    keytab = settings.getProperty("hdfs.kerberos.keytab");
    ticketCache = settings.getProperty("hdfs.kerberos.ticket-cache");
    if ((principal == null) != (keytab == null)) {
      throw new WillowException(
          ErrorCode.INVALID_ARGUMENT,
          "The settings hdfs.kerberos.principal and hdfs.kerberos.keytab need each other");
    }
    if (settings.getProperty("hdfs.kerberos.config") instanceof String file) {
      System.setProperty("java.security.krb5.conf", file);
    }
  }

  /** A failed login is repeated by the next call, so new credentials need no restart. */
  synchronized void ensureLoggedIn() throws IOException {
    if (cacheSubject != null
        && cacheSubject.getPrivateCredentials(KerberosTicket.class).stream()
            .noneMatch(KerberosLogin::isCurrentGrantingTicket)) {
      // Hadoop's client would report an expired cache only after half a minute of retries.
      UserGroupInformation.getLoginUser().forceReloginFromTicketCache();
    }
    if (isLoggedIn) {
      return;
    }
    try {
      UserGroupInformation.setConfiguration(configuration);
    } catch (IllegalArgumentException e) {
      throw new WillowException(
          ErrorCode.INVALID_ARGUMENT,
          "Cannot configure authentication for HDFS (%s); check hadoop.security.authentication, and /etc/krb5.conf or hdfs.kerberos.config"
              .formatted(e.getMessage()),
          e);
    }
    if (UserGroupInformation.isSecurityEnabled() && keytab != null) {
      UserGroupInformation.loginUserFromKeytab(
          SecurityUtil.getServerPrincipal(principal, (String) null), keytab);
    } else if (UserGroupInformation.isSecurityEnabled()) {
      UserGroupInformation user = UserGroupInformation.getUGIFromTicketCache(ticketCache, null);
      if (!user.hasKerberosCredentials()) {
        throw new SaslException("it has no ticket, or an expired one");
      }
      UserGroupInformation.setLoginUser(user);
      Subject subject = user.doAs((PrivilegedAction<Subject>) Subject::current);
      cacheSubject = subject;
      Thread.startVirtualThread(() -> renewTickets(subject));
    }
    isLoggedIn = true;
  }

  /** Hadoop's own renewal needs the program kinit. This one leaves the cache file unchanged. */
  private static void renewTickets(Subject subject) {
    Set<Instant> failedEndTimes = new HashSet<>();
    try {
      while (true) {
        for (KerberosTicket ticket : subject.getPrivateCredentials(KerberosTicket.class)) {
          try {
            if (needsRenewal(ticket)) {
              ticket.refresh();
            }
          } catch (RefreshFailedException | RuntimeException e) {
            if (ticket.getEndTime() instanceof Date end && failedEndTimes.add(end.toInstant())) {
              System.getLogger(KerberosLogin.class.getName())
                  .log(System.Logger.Level.WARNING, "Cannot renew the Kerberos ticket: " + e);
            }
          }
        }
        Thread.sleep(RENEWAL_CHECK_INTERVAL);
      }
    } catch (InterruptedException _) {
      // The node is closing.
    }
  }

  private static boolean isCurrentGrantingTicket(KerberosTicket ticket) {
    return ticket.isCurrent() && String.valueOf(ticket.getServer()).startsWith("krbtgt/");
  }

  @SuppressWarnings("JavaUtilDate")
  private static boolean needsRenewal(KerberosTicket ticket) {
    return isCurrentGrantingTicket(ticket)
        && ticket.isRenewable()
        && ticket.getEndTime().before(ticket.getRenewTill())
        && System.currentTimeMillis()
            > (ticket.getStartTime().getTime() + ticket.getEndTime().getTime()) / 2;
  }

  /** Completes the sentence "Kerberos authentication failed with". */
  String describeSource() {
    if (keytab != null) {
      return "the keytab %s of %s".formatted(keytab, principal);
    }
    return (ticketCache == null ? "the default ticket cache" : "the ticket cache " + ticketCache)
        + " (replace an expired ticket with kinit, or set hdfs.kerberos.keytab)";
  }
}
