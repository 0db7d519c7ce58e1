import java.math.BigDecimal;
import java.sql.*;
import java.util.Arrays;
import java.util.Locale;

/** Prints what pgJDBC reports, one labelled row a line. Arguments: URL, password, main query, its start time. */
public class JdbcClient {
    static void printRows(String label, ResultSet rows, String... columnNames) throws SQLException {
        while (rows.next()) {
            StringBuilder line = new StringBuilder(label);
            for (String name : columnNames) {
                line.append('|').append(rows.getString(name));
            }
            System.out.println(line);
        }
    }

    static void printMetadata(DatabaseMetaData metadata) throws SQLException {
        printRows("schema", metadata.getSchemas(), "TABLE_SCHEM");
        printRows("table", metadata.getTables(null, null, "%", new String[] {"TABLE"}), "TABLE_SCHEM", "TABLE_NAME");
        for (String pattern : new String[] {"shipments", "route\\_plan"}) {
            printRows("column", metadata.getColumns(null, null, pattern, "%"), "COLUMN_NAME", "TYPE_NAME", "DECIMAL_DIGITS");
        }
        printRows("type", metadata.getTypeInfo(), "TYPE_NAME");
        printRows("key", metadata.getPrimaryKeys(null, "wh", "shipments"));
        printRows("key", metadata.getImportedKeys(null, "wh", "shipments"));
        printRows("key", metadata.getIndexInfo(null, "wh", "shipments", false, true));
        printRows("routine", metadata.getProcedures(null, "wh", "%"));
        printRows("routine", metadata.getFunctions(null, "wh", "%"));
        System.out.println("keywords|" + metadata.getSQLKeywords().toLowerCase(Locale.ROOT).contains("qualify"));
    }

    public static void main(String[] arguments) throws SQLException {
        try (Connection connection = DriverManager.getConnection(arguments[0], "analyst", arguments[1])) {
            printMetadata(connection.getMetaData());
            // From the fifth execution on, the driver names the statement and requests binary values.
            PreparedStatement query = connection.prepareStatement(arguments[2]);
            for (int index = 0; index < 7; index++) {
                query.setTimestamp(1, Timestamp.valueOf(arguments[3]));
                printRows("main", query.executeQuery(), "region", "shipment_count", "charge_usd");
            }
            PreparedStatement echo = connection.prepareStatement("SELECT ? AS amount, DATE '2026-01-31' = ? AS is_equal");
            echo.setBigDecimal(1, new BigDecimal("12345678901234567890.123456789"));
            echo.setDate(2, Date.valueOf("2026-01-31"));
            printRows("echo", echo.executeQuery(), "amount", "is_equal");

            connection.createStatement().execute("CREATE TABLE notes (id INTEGER, note TEXT)");
            PreparedStatement insertion = connection.prepareStatement("INSERT INTO notes VALUES (?, ?)");
            for (int index = 0; index < 3; index++) {
                insertion.setInt(1, index);
                insertion.setString(2, "note");
                insertion.addBatch();
            }
            System.out.println("written|" + Arrays.toString(insertion.executeBatch()));
            System.out.println("written|" + connection.createStatement().executeUpdate("DELETE FROM notes WHERE id > 0"));
            connection.createStatement().execute("DROP TABLE notes");

            connection.setAutoCommit(false);
            connection.setReadOnly(true);
            Statement scan = connection.createStatement();
            scan.setFetchSize(999);
            ResultSet rows = scan.executeQuery("SELECT shipment_id FROM shipments");
            long sum = 0;
            while (rows.next()) {
                sum += rows.getLong(1);
                if (rows.getRow() == 5000) {
                    printRows("nested", connection.createStatement().executeQuery("SELECT 7 AS x"), "x");
                }
            }
            System.out.println("sum|" + sum);
            connection.commit();
        }
    }
}
