import java.lang.reflect.*;
import java.math.BigDecimal;
import java.sql.*;
import java.util.*;

/** Uses Arrow's own JDBC driver, on the tables of flight_test.go. */
public class WithJdbc {
    static final List<PreparedStatement> prepared = new ArrayList<>();

    static PreparedStatement prepare(Connection conn, String sql) throws SQLException {
        prepared.add(conn.prepareStatement(sql));
        return prepared.get(prepared.size() - 1);
    }

    public static void main(String[] args) throws Exception {
        var env = System.getenv();
        var options = new Properties();
        options.putAll(Map.of("token", env.get("PGPASSWORD"), "tlsRootCerts", env.get("PGSSLROOTCERT"), "useSystemTrustStore", "false"));
        try (var conn = DriverManager.getConnection("jdbc:arrow-flight-sql://braid:" + env.get("PGPORT").split(",")[0], options)) {
            queries(conn);
            writes(conn);
            metadata(conn.getMetaData());
            for (var statement : prepared) { // the driver does not close them with their connection
                statement.close();
            }
        }
        System.out.println("ok");
    }

    static void queries(Connection conn) throws SQLException {
        same(rows(conn.createStatement().executeQuery("SELECT port, sum(kg) FROM crates GROUP BY 1 ORDER BY 1")), "[[kiel, 3], [riga, 4]]");
        same(rows(conn.createStatement().executeQuery("FROM crates WHERE kg < 0")), "[]");
        var heavy = prepare(conn, "SELECT count(*) AS n FROM crates WHERE kg >= ? AND port <> ? AND day <= ?");
        same(List.of(heavy.getParameterMetaData().getParameterCount(), heavy.getMetaData().getColumnName(1)), "[3, n]");
        heavy.setString(2, "it's");
        heavy.setDate(3, java.sql.Date.valueOf("2027-01-05"));
        for (long kg : List.of(1, 2, 4)) {
            heavy.setLong(1, kg);
            same(rows(heavy.executeQuery()), "[[" + (3 - kg / 2) + "]]");
        }
        var times = prepare(conn, "SELECT (?::TIME)::TEXT, epoch_ms(?::TIMESTAMPTZ)");
        times.setTime(1, Time.valueOf("03:04:05"));
        times.setTimestamp(2, new Timestamp(1_800_000_000_006L));
        same(rows(times.executeQuery()), "[[03:04:05, 1800000000006]]");
        try {
            conn.createStatement().executeQuery("FROM nowhere");
            same("no error", "");
        } catch (SQLException | RuntimeException error) {
            same(error.toString().contains("nowhere does not exist"), "true");
        }
    }

    static void writes(Connection conn) throws SQLException {
        conn.createStatement().execute("CREATE SCHEMA shop");
        conn.createStatement().execute("CREATE TABLE shop.sales (id INT, price DECIMAL(9, 2), seen TIMESTAMP, paid BOOLEAN, kg DOUBLE)");
        conn.createStatement().execute("INSERT INTO shop.sales (id) VALUES (0)");
        var insert = prepare(conn, "INSERT INTO shop.sales VALUES (?, ?, ?, ?, ?)");
        for (int id : List.of(1, 2)) {
            insert.setInt(1, id);
            insert.setBigDecimal(2, new BigDecimal("-1.25").setScale(9));
            insert.setTimestamp(3, Timestamp.valueOf("2027-01-04 03:04:05.006"));
            insert.setBoolean(4, true);
            insert.setNull(5, Types.DOUBLE);
            insert.addBatch();
        }
        insert.executeBatch();
        var update = prepare(conn, "UPDATE shop.sales SET kg = ? WHERE id = ?");
        update.setDouble(1, 0.1);
        update.setInt(2, 2);
        same(update.executeUpdate(), "1");
        same(rows(conn.createStatement().executeQuery("FROM shop.sales ORDER BY id")),
            "[[0, null, null, null, null], [1, -1.25, 2027-01-04 03:04:05.006, true, null], [2, -1.25, 2027-01-04 03:04:05.006, true, 0.1]]");
        conn.createStatement().executeUpdate("CREATE VIEW shop.paid AS FROM shop.sales WHERE paid");
    }

    static void metadata(DatabaseMetaData meta) throws Exception {
        same(List.of(meta.getDatabaseProductName(), meta.getIdentifierQuoteString()), "[braid, \"]");
        same(rows(meta.getCatalogs()), "[[braid]]");
        same(rows(meta.getSchemas()), "[[public, braid], [shop, braid]]");
        same(rows(meta.getTableTypes()), "[[TABLE], [VIEW]]");
        same(rows(meta.getTables(null, null, "%", null), 2, 3, 4), "[[public, crates, TABLE], [shop, paid, VIEW], [shop, sales, TABLE]]");
        same(rows(meta.getTables("braid", "sh_p", null, new String[] {"VIEW"}), 3), "[[paid]]");
        same(rows(meta.getColumns(null, "public", "crates", null), 4, 5), "[[port, 12], [kg, -5], [day, 91]]");
        same(rows(meta.getPrimaryKeys(null, "shop", "sales")), "[]");
        same(rows(meta.getImportedKeys(null, "shop", "sales")), "[]");
        // A BI tool asks many of these when it connects.
        var failures = new ArrayList<String>();
        for (var method : DatabaseMetaData.class.getMethods()) {
            try {
                if (method.getParameterCount() == 0 && method.invoke(meta) instanceof ResultSet found) {
                    rows(found);
                }
            } catch (InvocationTargetException failure) {
                if (!(failure.getCause() instanceof SQLFeatureNotSupportedException || failure.getCause() instanceof UnsupportedOperationException)) {
                    failures.add(method.getName() + ": " + failure.getCause());
                }
            }
        }
        same(failures, "[]");
    }

    /** Gives some columns of each row, or all of them. */
    static List<List<Object>> rows(ResultSet found, int... columns) throws SQLException {
        var rows = new ArrayList<List<Object>>();
        while (found.next()) {
            var row = new ArrayList<Object>();
            for (int i = 0; i < (columns.length > 0 ? columns.length : found.getMetaData().getColumnCount()); i++) {
                row.add(found.getObject(columns.length > 0 ? columns[i] : i + 1));
            }
            rows.add(row);
        }
        found.close();
        return rows;
    }

    static void same(Object got, String want) {
        if (!got.toString().equals(want)) {
            throw new AssertionError("got " + got + ", want " + want);
        }
    }
}
