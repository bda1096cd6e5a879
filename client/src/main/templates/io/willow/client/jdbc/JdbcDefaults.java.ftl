<#-- One base class per JDBC interface, so that the driver's classes hold only what Willow supports. -->
<#list ["Connection", "PreparedStatement", "ResultSet", "ResultSetMetaData", "DatabaseMetaData"] as name>
<@file name="Base${name}.java">
package io.willow.client.jdbc;

@SuppressWarnings({"deprecation", "rawtypes", "unchecked"})
@org.jspecify.annotations.NullUnmarked
public abstract class Base${name} implements java.sql.${name} {
  <#list loadClass("java.sql." + name).methods?sort_by("name") as method>
  <#if !method.isDefault() && method.declaringClass.simpleName != "Wrapper">
  <#assign types = method.genericParameterTypes resultType = method.genericReturnType.typeName>
  @Override
  public <#if resultType == "T"><T> </#if>${resultType} ${method.name}(<#list types as type>${type.typeName} argument${type?index}<#sep>, </#list>)
      <#list method.exceptionTypes as exception>throws ${exception.name} </#list>{
    <#if name == "ResultSet" && method.name?starts_with("get") && types?has_content && types[0].typeName == "java.lang.String">
    return ${method.name}(findColumn(argument0)<#if types?size == 2>, argument1</#if>);
    <#elseif name?ends_with("MetaData") && resultType == "boolean">
    return false;
    <#elseif name == "DatabaseMetaData" && method.name?starts_with("getMax")>
    return 0;
    <#elseif name?ends_with("MetaData") && resultType == "java.lang.String">
    return "";
    <#elseif name == "DatabaseMetaData" && resultType == "java.sql.ResultSet">
    <#-- Willow has no keys, indexes, procedures, privileges, schemas or catalogs. -->
    return WillowResultSet.createFromRows("", java.util.List.of());
    <#elseif method.name == "getWarnings">
    return null;
    <#elseif method.name == "clearWarnings" || method.name == "setClientInfo" || method.name == "setFetchSize">
    <#-- Hints that a driver may ignore. -->
    <#elseif method.exceptionTypes?has_content>
    throw new java.sql.SQLFeatureNotSupportedException("${name}.${method.name} is not supported");
    <#else>
    throw new UnsupportedOperationException("${name}.${method.name}");
    </#if>
  }

  </#if>
  </#list>
  @Override
  public boolean isWrapperFor(Class<?> type) {
    return type.isInstance(this);
  }

  @Override
  public <T> T unwrap(Class<T> type) throws java.sql.SQLException {
    if (!isWrapperFor(type)) {
      throw new java.sql.SQLException("not a wrapper for " + type.getName());
    }
    return type.cast(this);
  }
}
</@file>
</#list>
