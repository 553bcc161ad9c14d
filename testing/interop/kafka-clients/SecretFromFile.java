import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import javax.security.auth.callback.Callback;
import javax.security.auth.callback.NameCallback;
import javax.security.auth.callback.PasswordCallback;
import javax.security.auth.login.AppConfigurationEntry;
import org.apache.kafka.common.security.auth.AuthenticateCallbackHandler;

/** A `sasl.client.callback.handler.class` that reads the password at each login, from the JAAS option `file`. */
public class SecretFromFile implements AuthenticateCallbackHandler {
    private Path file;

    @Override
    public void configure(Map<String, ?> configs, String mechanism, List<AppConfigurationEntry> entries) {
        file = Path.of((String) entries.get(0).getOptions().get("file"));
    }

    @Override
    public void handle(Callback[] callbacks) throws IOException {
        for (Callback callback : callbacks) {
            if (callback instanceof NameCallback name) {
                name.setName("token");
            } else if (callback instanceof PasswordCallback password) {
                String secret = Files.readString(file);
                password.setPassword(secret.toCharArray());
                System.out.println("{\"name\": \"login\", \"secret\": \"" + secret + "\"}");
            }
        }
    }

    @Override
    public void close() {}
}
