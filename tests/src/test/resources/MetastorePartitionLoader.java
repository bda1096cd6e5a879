import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.LocalDate;

/**
 * Adds empty partitions day=D/hour=H to the only table of a stopped metastore, whose own requests
 * would take half an hour. The arguments are the JDBC URL, the first day and the number of days.
 */
public final class MetastorePartitionLoader {
  public static void main(String[] arguments) throws SQLException {
    try (Connection database = DriverManager.getConnection(arguments[0])) {
      database.setAutoCommit(false);
      ResultSet table = database.createStatement().executeQuery("SELECT TBL_ID, CD_ID, LOCATION, INPUT_FORMAT, OUTPUT_FORMAT, SLIB FROM TBLS JOIN SDS USING (SD_ID) JOIN SERDES USING (SERDE_ID)");
      table.next();
      PreparedStatement serializer = database.prepareStatement("INSERT INTO SERDES (SERDE_ID, SLIB) VALUES (?, ?)");
      PreparedStatement storage = database.prepareStatement("INSERT INTO SDS (SD_ID, SERDE_ID, CD_ID, LOCATION, INPUT_FORMAT, OUTPUT_FORMAT, IS_COMPRESSED, IS_STOREDASSUBDIRECTORIES, NUM_BUCKETS) VALUES (?, ?, ?, ?, ?, ?, 'N', 'N', -1)");
      PreparedStatement partition = database.prepareStatement("INSERT INTO PARTITIONS (PART_ID, SD_ID, TBL_ID, PART_NAME, CREATE_TIME, LAST_ACCESS_TIME) VALUES (?, ?, ?, ?, 0, 0)");
      PreparedStatement value = database.prepareStatement("INSERT INTO PARTITION_KEY_VALS (PART_ID, PART_KEY_VAL, INTEGER_IDX) VALUES (?, ?, ?)");
      Object[] columns = new Object[7];
      for (int index = 1; index < columns.length; index++) {
        columns[index] = table.getString(index);
      }
      for (int index = 0; index < 24 * Integer.parseInt(arguments[2]); index++) {
        long id = 1_000_000 + index;
        String day = LocalDate.parse(arguments[1]).plusDays(index / 24).toString();
        String name = "day=" + day + "/hour=" + index % 24;
        insertRow(serializer, id, columns[6]);
        insertRow(storage, id, id, columns[2], columns[3] + "/" + name, columns[4], columns[5]);
        insertRow(partition, id, id, columns[1], name);
        insertRow(value, id, day, 0);
        insertRow(value, id, index % 24, 1);
      }
      database.commit();
      for (String name : new String[] {"SERDES", "SDS", "PARTITIONS", "PARTITION_KEY_VALS"}) {
        database.createStatement().execute("CALL SYSCS_UTIL.SYSCS_UPDATE_STATISTICS('APP', '" + name + "', NULL)");
      }
      database.createStatement().execute("CALL SYSCS_UTIL.SYSCS_CHECKPOINT_DATABASE()");
      database.commit();
    }
  }

  private static void insertRow(PreparedStatement statement, Object... values) throws SQLException {
    for (int index = 0; index < values.length; index++) {
      statement.setObject(index + 1, values[index]);
    }
    statement.execute();
  }
}
