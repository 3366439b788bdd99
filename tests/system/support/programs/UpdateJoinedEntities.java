import jakarta.persistence.Entity;
import jakarta.persistence.GeneratedValue;
import jakarta.persistence.GenerationType;
import jakarta.persistence.Id;
import jakarta.persistence.Inheritance;
import jakarta.persistence.InheritanceType;
import org.hibernate.SessionFactory;
import org.hibernate.cfg.Configuration;

/**
 * Runs a bulk UPDATE of a JOINED hierarchy on the JDBC URL {@code args[0]}, and prints the row
 * count or the error.
 */
public final class UpdateJoinedEntities {
  @Entity(name = "asset")
  @Inheritance(strategy = InheritanceType.JOINED)
  public static class Asset {
    @Id
    @GeneratedValue(strategy = GenerationType.IDENTITY)
    Long id;

    String state;
  }

  @Entity(name = "pump")
  public static class Pump extends Asset {
    Integer pressure;
  }

  public static void main(String[] args) {
    Configuration configuration =
        new Configuration()
            .addAnnotatedClass(Asset.class)
            .addAnnotatedClass(Pump.class)
            .setProperty("hibernate.connection.url", args[0]);
    try (SessionFactory factory = configuration.buildSessionFactory()) {
      int rowCount =
          factory.fromTransaction(
              session ->
                  session
                      .createMutationQuery("update pump set state = 'worn' where pressure < 5")
                      .executeUpdate());
      System.out.println("row_count=" + rowCount);
    } catch (RuntimeException e) {
      System.out.println("error=" + e.getMessage());
    }
  }
}
