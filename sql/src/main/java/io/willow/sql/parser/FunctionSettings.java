package io.willow.sql.parser;

/**
 * The session settings that change what functions return.
 *
 * @param keepsLastMapValue whether a duplicate map key takes its last value instead of failing
 * @param omitsNullJsonFields the default of the option {@code ignoreNullFields} of {@code to_json}
 */
public record FunctionSettings(boolean keepsLastMapValue, boolean omitsNullJsonFields) {}
