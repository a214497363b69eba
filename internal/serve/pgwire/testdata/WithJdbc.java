import java.math.BigDecimal;
import java.sql.*;
import java.util.*;

/** Uses the tables of clients_test.go. The JVM's time zone is Asia/Tokyo, which the driver asks the server for. */
public class WithJdbc {
    public static void main(String[] args) throws Exception {
        var env = System.getenv();
        var url = "jdbc:postgresql://%s:%s/braid?sslmode=verify-ca&sslrootcert=%s".formatted(env.get("PGHOST"), env.get("PGPORT"), env.get("PGSSLROOTCERT"));
        try (var conn = DriverManager.getConnection(url, "braid", env.get("PGPASSWORD"))) {
            statements(conn);
            metadata(conn.getMetaData());
            conn.setReadOnly(true);
            conn.setSchema("public");
            same(List.of(conn.getSchema(), conn.getCatalog(), conn.getTransactionIsolation(), conn.isValid(60)), "[public, braid, 2, true]");
        }
        System.out.println("ok");
    }

    static void statements(Connection conn) throws SQLException {
        // From its sixth run, the driver names a statement, stops asking for its columns, and takes them in binary.
        var every = conn.prepareStatement("SELECT *, instant::DATE FROM every_type WHERE day = ? AND seen = ? AND instant = ? AND clock = ?"
            + " AND price = ? AND small = ANY(?) AND raw = ? AND note = ? LIMIT ?");
        every.setDate(1, java.sql.Date.valueOf("2027-01-04"));
        every.setTimestamp(2, Timestamp.valueOf("2027-01-04 03:04:05.000006"));
        every.setTimestamp(3, Timestamp.valueOf("2027-01-05 05:00:00"));
        every.setTime(4, Time.valueOf("03:04:05"));
        every.setBigDecimal(5, new BigDecimal("-1.25"));
        every.setArray(6, conn.createArrayOf("int4", new Integer[] {6, 7}));
        every.setBytes(7, new byte[] {0, -1});
        every.setString(8, "it's");
        every.setLong(9, 10);
        for (int run = 0; run < 7; run++) {
            same(rows(every.executeQuery()), "[[true, 7, -2199023255552, -1.25, 0.1, it's, [0, -1], 2027-01-04, 03:04:05, 2027-01-04 03:04:05.000006, "
                + "2027-01-05 05:00:00.0, 00000000-0000-0000-0000-000000000005, [1, null], {\"a\":\"b\"}, 2027-01-05]]");
        }

        var described = conn.prepareStatement("SELECT price FROM every_type WHERE day = ?");
        var column = described.getMetaData();
        same(List.of(column.getColumnTypeName(1), column.getPrecision(1), column.getScale(1), described.getParameterMetaData().getParameterTypeName(1)), "[numeric, 10, 2, date]");

        conn.setAutoCommit(false);
        var stepwise = conn.createStatement();
        stepwise.setFetchSize(30_000);
        long next = 0;
        for (var result = stepwise.executeQuery("SELECT n FROM many ORDER BY n"); result.next(); next++) {
            same(result.getLong(1), "" + next);
        }
        same(next, "100000");
        conn.setAutoCommit(true);
    }

    static void metadata(DatabaseMetaData m) throws SQLException {
        same(rows(m.getCatalogs()), "[[braid]]");
        same(rows(m.getSchemas(), "TABLE_SCHEM"), "[[information_schema], [pg_catalog], [public]]");
        same(rows(m.getTables(null, "public", "%r%t%", new String[] {"TABLE"}), "TABLE_NAME", "TABLE_TYPE"), "[[by_port, TABLE], [crates, TABLE], [every_type, TABLE]]");
        same(rows(m.getColumns(null, "public", "every_type", "%ri%"), "COLUMN_NAME", "TYPE_NAME", "COLUMN_SIZE", "DECIMAL_DIGITS", "ORDINAL_POSITION"), "[[price, numeric, 10, 2, 4]]");
        same(rows(m.getColumns(null, null, "crates", null), "COLUMN_NAME", "DATA_TYPE"), "[[port, 12], [kg, -5], [day, 91]]");
        same(rows(m.getFunctions(null, null, "arg_max"), "FUNCTION_NAME"), "[]"); // an aggregate
        same(rows(m.getFunctions(null, null, "strftime"), "FUNCTION_NAME"), "[[strftime]]");
        same(rows(m.getTypeInfo(), "TYPE_NAME").contains(List.of("timestamptz")), "true");
        same(List.of(m.getSQLKeywords().contains("qualify"), m.getMaxColumnNameLength() > 0, m.getDefaultTransactionIsolation()), "[true, true, 2]");
        for (var none : List.of(m.getPrimaryKeys(null, "public", "crates"), m.getImportedKeys(null, "public", "crates"), m.getExportedKeys(null, "public", "crates"),
                m.getCrossReference(null, "public", "crates", null, "public", "many"), m.getIndexInfo(null, "public", "crates", false, true),
                m.getBestRowIdentifier(null, "public", "crates", 0, true), m.getUDTs(null, "public", "%", null), m.getProcedures(null, "public", "%"),
                m.getProcedureColumns(null, "public", "%", "%"), m.getFunctionColumns(null, "public", "%", "%"))) {
            same(rows(none), "[]");
        }
        same(rows(m.getTablePrivileges(null, "public", "crates"), "GRANTEE", "PRIVILEGE"), "[[PUBLIC, SELECT]]");
        same(rows(m.getColumnPrivileges(null, "public", "crates", "kg"), "PRIVILEGE").contains(List.of("SELECT")), "true");
    }

    /** Reads the named columns, or all. */
    static List<List<String>> rows(ResultSet result, String... names) throws SQLException {
        var rows = new ArrayList<List<String>>();
        while (result.next()) {
            var row = new ArrayList<String>();
            for (int i = 0; i < (names.length > 0 ? names.length : result.getMetaData().getColumnCount()); i++) {
                var value = names.length > 0 ? result.getObject(names[i]) : result.getObject(i + 1);
                row.add(value instanceof Array a ? Arrays.toString((Object[]) a.getArray())
                    : value instanceof byte[] b ? (names.length > 0 ? new String(b) : Arrays.toString(b)) : String.valueOf(value));
            }
            rows.add(row);
        }
        return rows;
    }

    static void same(Object got, String want) {
        if (!String.valueOf(got).equals(want)) {
            throw new AssertionError("\ngot  " + got + "\nwant " + want);
        }
    }
}
