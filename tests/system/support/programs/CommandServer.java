import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.syncline.cli.command.InProcessCommand;
import io.syncline.cli.output.Logging;
import io.syncline.cli.process.CommandResult;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.List;

/**
 * Runs one command per connection to the socket file that is its argument. A request is the JSON
 * array of the arguments, and its reply that of the exit code, standard output and standard error.
 */
public class CommandServer {
  public static void main(String[] arguments) throws IOException {
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    PrintStream standardError = System.err;
    System.setErr(new PrintStream(log, true, UTF_8));
    Logging.configureConsole();
    System.setErr(standardError);
    ObjectMapper mapper = new ObjectMapper();
    try (ServerSocketChannel listener = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
      listener.bind(UnixDomainSocketAddress.of(arguments[0]));
      System.out.println("listening");
      while (true) {
        try (SocketChannel client = listener.accept()) {
          byte[] request = Channels.newInputStream(client).readAllBytes();
          log.reset();
          CommandResult result =
              InProcessCommand.runCommand(mapper.readValue(request, String[].class));
          String errors = log.toString(UTF_8) + result.standardError();
          mapper.writeValue(
              Channels.newOutputStream(client),
              List.of(result.exitCode(), result.standardOutput(), errors));
        } catch (IOException e) {
          System.err.println("the client has exited during its command: " + e);
        }
      }
    }
  }
}
