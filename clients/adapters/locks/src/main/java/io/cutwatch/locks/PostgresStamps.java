package io.cutwatch.locks;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import javax.sql.DataSource;

/** Keeps stamps in the PostgreSQL table {@code cutwatch_stamps}, which it creates if need be. */
public final class PostgresStamps implements StampStore {
  /** Unlogged, so no commit waits for the disk, and a crash leaves nothing and not an old stamp. */
  private static final String CREATE =
      """
      CREATE UNLOGGED TABLE cutwatch_stamps (lock text NOT NULL, entry text NOT NULL);
      CREATE INDEX ON cutwatch_stamps (lock)
      """;

  /** At a stricter level, which may be the default, the calls for different locks conflict. */
  private static final String EXCHANGE =
      """
      SET TRANSACTION ISOLATION LEVEL READ COMMITTED;
      WITH added AS (INSERT INTO cutwatch_stamps VALUES (?, ?)),
           removed AS (DELETE FROM cutwatch_stamps WHERE lock = ? AND entry = ANY (?))
      SELECT entry FROM cutwatch_stamps WHERE lock = ?
      """;

  private static final String UNDEFINED_TABLE = "42P01";
  private static final Set<String> CREATED_BY_ANOTHER = Set.of("42P07", "42710", "23505");

  private final DataSource connections;

  /**
   * @param connections a pool of its own, which joins no transaction
   */
  public PostgresStamps(DataSource connections) {
    this.connections = connections;
  }

  @Override
  public List<String> exchange(String lock, String added, List<String> removed)
      throws SQLException {
    try (Connection connection = connections.getConnection()) {
      try {
        return exchangeOn(connection, lock, added, removed);
      } catch (SQLException e) {
        if (!UNDEFINED_TABLE.equals(e.getSQLState())) {
          throw e;
        }
        createTable(connection);
        return exchangeOn(connection, lock, added, removed);
      }
    }
  }

  private static List<String> exchangeOn(
      Connection connection, String lock, String added, List<String> removed) throws SQLException {
    connection.setAutoCommit(false);
    try (PreparedStatement statement = connection.prepareStatement(EXCHANGE)) {
      statement.setString(1, lock);
      statement.setString(2, added);
      statement.setString(3, lock);
      statement.setArray(4, connection.createArrayOf("text", removed.toArray()));
      statement.setString(5, lock);
      List<String> entries = new ArrayList<>();
      statement.execute();
      statement.getMoreResults();
      try (ResultSet rows = statement.getResultSet()) {
        while (rows.next()) {
          entries.add(rows.getString(1));
        }
      }
      connection.commit();
      return entries;
    } catch (SQLException e) {
      connection.rollback();
      throw e;
    } finally {
      connection.setAutoCommit(true);
    }
  }

  private static void createTable(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(CREATE);
    } catch (SQLException e) {
      if (!CREATED_BY_ANOTHER.contains(String.valueOf(e.getSQLState()))) {
        throw e;
      }
    }
  }
}
