/** The settings, variables and temporary views under which a statement is planned. */
package io.willow.sql.session;
