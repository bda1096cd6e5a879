package io.willow.sql.access;

/** {@code principal} is a user, a role or {@link #PUBLIC}, which share one namespace. */
public record Grant(Securable securable, String principal, Privilege privilege) {
  /** The role of which every user is a member. */
  public static final String PUBLIC = "public";

  /** No user or role can have such a name. */
  private static final String IDENTITY_PREFIX = "$identity:";

  /**
   * Returns the entry that ties the grants on a name in an external catalog to the table with
   * {@code identity}. As a grant, it is renamed and dropped with the others.
   */
  public static Grant createBinding(Securable table, String identity) {
    return new Grant(table, IDENTITY_PREFIX + identity, Privilege.USAGE);
  }

  public boolean isBinding() {
    return principal.startsWith(IDENTITY_PREFIX);
  }
}
