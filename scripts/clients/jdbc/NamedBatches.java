import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;

/** Sends named batches to the table `t` at $URL, each twice, and prints what came of each try. */
public final class NamedBatches {
  public static void main(String[] arguments) {
    for (boolean autoCommit : new boolean[] {true, false, false}) {
      send("", "long:1", 1000, autoCommit);
    }
    for (boolean autoCommit : new boolean[] {true, false, false}) {
      send("&ApplicationName=loader&preferQueryMode=simple", "simple:1", 3, autoCommit);
    }
    try (Connection db = DriverManager.getConnection(System.getenv("URL") + "&ApplicationName=a")) {
      String text = "SET LOCAL write_id = 'text:1'" + "; INSERT INTO t VALUES (0)".repeat(1000);
      db.createStatement().execute(text);
    } catch (SQLException refusal) {
      System.out.println(refusal.getSQLState());
    }
  }

  private static void send(String option, String name, int rows, boolean autoCommit) {
    try (Connection db = DriverManager.getConnection(System.getenv("URL") + option)) {
      db.setAutoCommit(autoCommit);
      db.createStatement().execute("SET write_id = '" + name + "'");
      PreparedStatement insert = db.prepareStatement("INSERT INTO t VALUES (?)");
      for (int n = 0; n < rows; n++) {
        insert.setInt(1, n);
        insert.addBatch();
      }
      insert.executeBatch();
      if (!autoCommit) {
        db.commit();
      }
      System.out.println("saved");
    } catch (SQLException refusal) {
      System.out.println(refusal.getSQLState());
    }
  }
}
