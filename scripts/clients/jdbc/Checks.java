import java.math.BigDecimal;
import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.sql.Types;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TimeZone;

/** Checks JDBC against the database at $URL, which has the tables of the fixture `shop`. */
public final class Checks {
  private static final Instant NOON = Instant.parse("2027-01-05T12:00:00.000007Z");

  public static void main(String[] arguments) throws SQLException {
    // The driver gives the session this zone.
    TimeZone.setDefault(TimeZone.getTimeZone("Europe/Oslo"));
    for (String option : List.of("", "&reWriteBatchedInserts=true")) {
      try (Connection db = DriverManager.getConnection(System.getenv("URL") + option)) {
        metadata(db.getMetaData());
        db.setAutoCommit(false);
        inserts(db);
        failedBatch(db);
        updates(db);
        reads(db);
        db.createStatement().execute("DROP TABLE t");
        db.commit();
      }
    }
  }

  private static void metadata(DatabaseMetaData meta) throws SQLException {
    expect("true", List.of(meta.getSQLKeywords().split(",")).contains("ilike"));
    expect("[]", rows(meta.getUDTs(null, "public", "%", new int[] {Types.DISTINCT}), "TYPE_NAME"));
    String[] kinds = {"TABLE", "MATERIALIZED VIEW"};
    expect(
        "[takings MATERIALIZED VIEW, Shops TABLE, sales TABLE]",
        rows(meta.getTables(null, "public", "%", kinds), "TABLE_NAME", "TABLE_TYPE"));
    expect(
        "[at timestamptz 35 NO, shop int4 10 YES, price numeric 8 YES]",
        rows(
            meta.getColumns(null, "public", "sales", "%"),
            "COLUMN_NAME",
            "TYPE_NAME",
            "COLUMN_SIZE",
            "IS_NULLABLE"));
    expect(
        "[id 1, land 2]",
        rows(meta.getPrimaryKeys(null, "public", "Shops"), "COLUMN_NAME", "KEY_SEQ"));
    expect(
        "[Shops_pkey id A, Shops_pkey land A]",
        rows(
            meta.getIndexInfo(null, "public", "Shops", false, true),
            "INDEX_NAME",
            "COLUMN_NAME",
            "ASC_OR_DESC"));
    expect(
        "[land, id]",
        rows(meta.getBestRowIdentifier(null, "public", "Shops", 0, true), "COLUMN_NAME"));
    expect("[information_schema, pg_catalog, public]", rows(meta.getSchemas(), "TABLE_SCHEM"));
    expect("[]", rows(meta.getImportedKeys(null, "public", "sales"), "FK_NAME"));
    expect("[]", rows(meta.getFunctions(null, "public", "%"), "FUNCTION_NAME"));
    expect("[]", rows(meta.getProcedures(null, "public", "%"), "PROCEDURE_NAME"));
    expect("true", rows(meta.getTypeInfo(), "TYPE_NAME", "DATA_TYPE").contains("int8 -5"));
    expect("63", meta.getMaxColumnNameLength());
    expect("public", meta.getConnection().getSchema());
  }

  private static void inserts(Connection db) throws SQLException {
    db.createStatement()
        .execute(
            "CREATE TABLE t (id int PRIMARY KEY, word text, price numeric(8,2), ratio float8,"
                + " open boolean, day date, at timestamptz)");
    PreparedStatement insert = db.prepareStatement("INSERT INTO t VALUES (?, ?, ?, ?, ?, ?, ?)");
    for (int id = 0; id < 1000; id++) {
      insert.setInt(1, id);
      insert.setObject(2, id % 2 == 0 ? "Troms\u00f8" : null, Types.VARCHAR);
      insert.setBigDecimal(3, BigDecimal.valueOf(id, id % 3));
      insert.setDouble(4, id / 4.0);
      insert.setBoolean(5, id % 2 == 0);
      insert.setDate(6, java.sql.Date.valueOf("2027-01-05"));
      insert.setTimestamp(7, Timestamp.from(NOON));
      insert.addBatch();
    }
    expect("1000", insert.executeBatch().length);
    db.commit();
  }

  private static void failedBatch(Connection db) throws SQLException {
    Statement batch = db.createStatement();
    batch.addBatch("INSERT INTO t (id) VALUES (-1)");
    batch.addBatch("INSERT INTO t (id) VALUES (NULL)");
    try {
      batch.executeBatch();
      throw new AssertionError("a NULL key was accepted");
    } catch (BatchUpdateException refusal) {
      expect("23502", refusal.getSQLState());
    }
    db.rollback();
  }

  private static void updates(Connection db) throws SQLException {
    PreparedStatement update = db.prepareStatement("UPDATE t SET word = 'new' WHERE id = ?");
    for (int id : new int[] {1, 3, -1}) {
      update.setInt(1, id);
      update.addBatch();
    }
    expect("[1, 1, 0]", Arrays.toString(update.executeBatch()));
    db.commit();
  }

  private static void reads(Connection db) throws SQLException {
    PreparedStatement byKey = db.prepareStatement("SELECT * FROM t WHERE id = ?");
    // After five runs the driver prepares it on the server, and asks for binary values.
    for (int run = 0; run < 8; run++) {
      byKey.setInt(1, 2);
      ResultSet row = byKey.executeQuery();
      row.next();
      expect("Troms\u00f8 0.02", row.getString("word") + " " + row.getBigDecimal("price"));
      expect("0.5 true", row.getDouble("ratio") + " " + row.getBoolean("open"));
      expect("2027-01-05", row.getObject("day", LocalDate.class));
      expect(NOON.toString(), row.getObject("at", OffsetDateTime.class).toInstant());
    }
    ResultSetMetaData columns = byKey.getMetaData();
    expect("numeric 2", columns.getColumnTypeName(3) + " " + columns.getScale(3));

    PreparedStatement scaled = db.prepareStatement("SELECT price * ?, price FROM t WHERE id = 2");
    for (String factor : List.of("0.075", "50", "0.000000000000001")) {
      scaled.setBigDecimal(1, new BigDecimal(factor));
      ResultSet row = scaled.executeQuery();
      row.next();
      expect(new BigDecimal(factor).multiply(new BigDecimal("0.02")).toString(), row.getObject(1));
      expect("2", row.getMetaData().getScale(2));
    }

    PreparedStatement listed = db.prepareStatement("SELECT word FROM t WHERE id = ANY(?)");
    listed.setObject(1, new int[] {1, 3});
    expect("[new, new]", rows(listed.executeQuery(), "word"));

    Statement paged = db.createStatement();
    paged.setFetchSize(64);
    expect("1000", rows(paged.executeQuery("SELECT id FROM t"), "id").size());
  }

  private static List<String> rows(ResultSet result, String... columns) throws SQLException {
    List<String> rows = new ArrayList<>();
    while (result.next()) {
      List<String> values = new ArrayList<>();
      for (String column : columns) {
        values.add(result.getString(column));
      }
      rows.add(String.join(" ", values));
    }
    return rows;
  }

  private static void expect(String expected, Object actual) {
    if (!expected.equals(String.valueOf(actual))) {
      throw new AssertionError("expected " + expected + ", got " + actual);
    }
  }
}
