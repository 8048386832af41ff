import java.io.StringReader;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.util.Arrays;
import java.util.Locale;
import org.postgresql.PGConnection;

/** JDBC's part of timing.py. Takes the repeats and the rows of a batch and in bulk. */
public final class Timing {
  private interface Step {
    void run(int number) throws Exception;
  }

  public static void main(String[] arguments) throws Exception {
    int[] sizes = Arrays.stream(arguments).mapToInt(Integer::parseInt).toArray();
    StringBuilder csv = new StringBuilder();
    for (int n = 0; n < sizes[2]; n++) {
      csv.append(n + ",2027-01-05 12:00:00+00,word " + n + "," + n / 4.0 + "\n");
    }
    try (Connection db = DriverManager.getConnection(System.getenv("URL"))) {
      PreparedStatement byKey = db.prepareStatement("SELECT * FROM keyed WHERE id = ?");
      PreparedStatement insert = db.prepareStatement("INSERT INTO sink VALUES (?, ?, ?, ?)");
      Step readOne =
          n -> {
            byKey.setInt(1, n);
            drain(byKey.executeQuery());
          };
      Step batch =
          unused -> {
            db.setAutoCommit(false);
            for (int n = 0; n < sizes[1]; n++) {
              bind(insert, n).addBatch();
            }
            insert.executeBatch();
            db.setAutoCommit(true);
          };
      var copies = db.unwrap(PGConnection.class).getCopyAPI();
      System.out.printf(
          Locale.ROOT,
          "{\"read 1\": %f, \"read all\": %f, \"write 1\": %f, \"batch\": %f, \"bulk\": %f}",
          median(sizes[0], readOne),
          median(1, n -> drain(db.createStatement().executeQuery("SELECT * FROM source"))),
          median(sizes[0], n -> bind(insert, n).executeUpdate()),
          median(1, batch),
          median(1, n -> copies.copyIn("COPY sink FROM STDIN CSV", new StringReader("" + csv))));
    }
  }

  private static PreparedStatement bind(PreparedStatement insert, int n) throws SQLException {
    insert.setInt(1, n);
    insert.setTimestamp(2, new Timestamp(1_799_150_400_000L));
    insert.setString(3, "word " + n);
    insert.setDouble(4, n / 4.0);
    return insert;
  }

  private static void drain(ResultSet rows) throws SQLException {
    while (rows.next()) {
      for (int column = 1; column <= 4; column++) {
        rows.getObject(column);
      }
    }
  }

  private static double median(int repeats, Step step) throws Exception {
    double[] seconds = new double[repeats];
    for (int number = 0; number < repeats; number++) {
      long began = System.nanoTime();
      step.run(number);
      seconds[number] = (System.nanoTime() - began) / 1e9;
    }
    Arrays.sort(seconds);
    return seconds[repeats / 2];
  }
}
