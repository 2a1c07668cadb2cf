package tideline.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.grpc.ChannelCredentials;
import io.grpc.TlsChannelCredentials;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.CertPathValidatorException;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.PKIXCertPathChecker;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;

/** The TLS files of a client, which it reads again for each connection. Thread-safe. */
final class TlsFiles {
  private static final Pattern REVOCATION = Pattern.compile("revoked_serial=([0-9A-Fa-f]+)");
  private static final Pattern PRIVATE_KEY = Pattern.compile("BEGIN PRIVATE KEY-----([^-]*)");

  /** Such a line could mean any server. */
  private static final class RevocationSyntaxException extends IOException {
    private static final long serialVersionUID = 1;

    RevocationSyntaxException(String message) {
      super(message);
    }
  }

  private static final class RevocationChecker extends PKIXCertPathChecker {
    private final Set<BigInteger> serials = ConcurrentHashMap.newKeySet();

    @Override
    public void check(Certificate certificate, Collection<String> criticalExtensions)
        throws CertPathValidatorException {
      // An authority can have the same serial number from another issuer.
      if (certificate instanceof X509Certificate server && server.getBasicConstraints() < 0
          && serials.contains(server.getSerialNumber()))
        throw new CertPathValidatorException(
            "the server's certificate %X is revoked".formatted(server.getSerialNumber()));
    }

    @Override
    public void init(boolean isForward) {}

    @Override
    public boolean isForwardCheckingSupported() {
      return true;
    }

    @Override
    public Set<String> getSupportedExtensions() {
      return null;
    }
  }

  private final Path caFile;
  private final Path certificateFile;
  private final Path keyFile;
  private List<String> contents;
  private ChannelCredentials credentials;
  private RevocationChecker checker;

  TlsFiles(Path caFile, Path certificateFile, Path keyFile) throws IOException {
    this.caFile = caFile;
    this.certificateFile = certificateFile;
    this.keyFile = keyFile;
    loadFiles();
  }

  synchronized ChannelCredentials reloadCredentials() throws IOException {
    try {
      loadFiles();
    } catch (RevocationSyntaxException exception) {
      throw exception;
    } catch (IOException exception) {
      // The files are unusable in the middle of a renewal.
    }
    return credentials;
  }

  private void loadFiles() throws IOException {
    String authority = Files.readString(caFile, ISO_8859_1);
    Set<BigInteger> serials = parseRevokedSerials(authority);
    // They also apply to the previous credentials, which stay in use if the rest of this method fails.
    if (checker != null && checker.serials.addAll(serials))
      contents = null;
    String chain = Files.readString(certificateFile, ISO_8859_1);
    String key = Files.readString(keyFile, ISO_8859_1);
    if (List.of(authority, chain, key).equals(contents))
      return;
    var newChecker = new RevocationChecker();
    newChecker.serials.addAll(serials);
    try {
      if (!isKeyPair(parseCertificates(certificateFile, chain).get(0).getPublicKey(), key))
        throw new IOException(certificateFile + " and " + keyFile + " are not a certificate and its PKCS #8 key");
      credentials = TlsChannelCredentials.newBuilder()
                        .trustManager(makeTrustManagers(authority, newChecker))
                        .keyManager(openText(chain), openText(key))
                        .build();
    } catch (GeneralSecurityException | IllegalArgumentException exception) {
      throw new IOException("cannot use " + List.of(caFile, certificateFile, keyFile) + ": " + exception, exception);
    }
    checker = newChecker;
    contents = List.of(authority, chain, key);
  }

  private Set<BigInteger> parseRevokedSerials(String authority) throws RevocationSyntaxException {
    Set<BigInteger> serials = new HashSet<>();
    for (String line : authority.lines().filter(line -> line.contains("revoked_")).toList()) {
      Matcher matcher = REVOCATION.matcher(line.replaceAll("\\s", ""));
      if (!matcher.matches())
        throw new RevocationSyntaxException(caFile + " has \"" + line + "\"; expected revoked_serial=HEX");
      serials.add(new BigInteger(matcher.group(1), 16));
    }
    return serials;
  }

  private TrustManager[] makeTrustManagers(String authority, RevocationChecker newChecker)
      throws IOException, GeneralSecurityException {
    Set<TrustAnchor> anchors = parseCertificates(caFile, authority)
                                   .stream()
                                   .map(certificate -> new TrustAnchor(certificate, null))
                                   .collect(Collectors.toSet());
    var parameters = new PKIXBuilderParameters(anchors, null);
    // The built-in check needs a CRL or an OCSP server.
    parameters.setRevocationEnabled(false);
    parameters.addCertPathChecker(newChecker);
    TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(new CertPathTrustManagerParameters(parameters));
    return factory.getTrustManagers();
  }

  private static List<X509Certificate> parseCertificates(Path path, String text) throws IOException {
    try {
      var certificates = CertificateFactory.getInstance("X.509").generateCertificates(openText(text));
      if (certificates.isEmpty())
        throw new CertificateException("the file is empty");
      return certificates.stream().map(X509Certificate.class ::cast).toList();
    } catch (CertificateException exception) {
      throw new IOException(path + " has no valid certificate: " + exception.getMessage(), exception);
    }
  }

  private static boolean isKeyPair(PublicKey publicKey, String keyText) throws GeneralSecurityException {
    Matcher matcher = PRIVATE_KEY.matcher(keyText);
    if (!matcher.find())
      return false;
    var keySpec = new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(matcher.group(1)));
    String algorithm = publicKey.getAlgorithm();
    Signature signature = Signature.getInstance(switch (algorithm) {
      case "EC" -> "SHA256withECDSA";
      case "RSA" -> "SHA256withRSA";
      default -> algorithm;
    });
    signature.initSign(KeyFactory.getInstance(algorithm).generatePrivate(keySpec));
    byte[] signatureBytes = signature.sign();
    signature.initVerify(publicKey);
    return signature.verify(signatureBytes);
  }

  private static InputStream openText(String text) {
    return new ByteArrayInputStream(text.getBytes(ISO_8859_1));
  }
}
