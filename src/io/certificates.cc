#include "io/certificates.h"

#include <fmt/format.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>
#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <span>

#include "base/check.h"
#include "io/openssl.h"
#include "io/posix_file.h"
#include "io/posix_file_system.h"
#include "protocol/identity.h"
#include "walwitness/configuration.h"

namespace walwitness {
namespace {

constexpr int kAuthorityValidityDays = 3650;
/// Certificates start this long ago, for machines whose clocks are behind.
constexpr std::chrono::seconds kMaxClockSkew = std::chrono::hours(1);
constexpr std::string_view kEtcdPrefix = "etcd:";
constexpr std::string_view kPostgresNodeUnit = "postgres-node";

using Extension = OpenSslPointer<X509_EXTENSION, X509_EXTENSION_free>;
using RevocationList = OpenSslPointer<X509_CRL, X509_CRL_free>;
using Time = OpenSslPointer<ASN1_TIME, ASN1_TIME_free>;

struct Authority {
  Certificate certificate;
  Key key;
};

Status validate_identity(const std::string& identity) {
  if (identity.starts_with(kEtcdPrefix)) {
    return validate_name("etcd member", identity.substr(kEtcdPrefix.size()));
  }
  if (const Result<Identity> parsed = parse_identity(identity); !parsed) {
    return make_error(ErrorCode::kInvalidArgument, "{} or etcd:NAME", parsed.error().message);
  }
  return {};
}

/// Returns a subjectAltName extension.
Result<Extension> encode_hosts(std::vector<std::string> hosts) {
  if (hosts.empty()) hosts = {"localhost", "127.0.0.1", "::1"};
  std::string names;
  for (const std::string& host : hosts) {
    const OpenSslPointer<ASN1_STRING, ASN1_STRING_free> address(a2i_IPADDRESS(host.c_str()));
    const bool has_valid_characters = std::ranges::all_of(host, [&](unsigned char character) {
      return std::isalnum(character) || std::strchr(address ? ":." : "-._*", character) != nullptr;
    });
    if (host.empty() || host.size() > 253 || !has_valid_characters) {
      return make_error(ErrorCode::kInvalidArgument,
                        "host '{}' is not a host name or an IP address without a port", host);
    }
    names += fmt::format("{}{}:{}", names.empty() ? "" : ",", address ? "IP" : "DNS", host);
  }
  Extension extension(X509V3_EXT_conf_nid(nullptr, nullptr, NID_subject_alt_name, names.c_str()));
  if (extension) return extension;
  return make_error(ErrorCode::kInvalidArgument, "cannot encode the hosts {}: {}", names,
                    take_openssl_error());
}

/// Returns a subjectAltName extension with the hosts of `certificate` and, if set, `added_hosts`.
/// Returns nullptr if `certificate` has no hosts.
Extension merge_hosts(const X509& certificate, X509_EXTENSION* added_hosts) {
  using Names = OpenSslPointer<GENERAL_NAMES, GENERAL_NAMES_free>;
  const Names names(static_cast<GENERAL_NAMES*>(
      X509_get_ext_d2i(&certificate, NID_subject_alt_name, nullptr, nullptr)));
  if (!names) return nullptr;
  const Names added_names(added_hosts ? static_cast<GENERAL_NAMES*>(X509V3_EXT_d2i(added_hosts))
                                      : nullptr);
  for (int added_index = 0; added_index < sk_GENERAL_NAME_num(added_names.get()); ++added_index) {
    GENERAL_NAME* name = sk_GENERAL_NAME_value(added_names.get(), added_index);
    bool is_listed = false;
    for (int index = 0; index < sk_GENERAL_NAME_num(names.get()); ++index) {
      is_listed |= GENERAL_NAME_cmp(sk_GENERAL_NAME_value(names.get(), index), name) == 0;
    }
    if (!is_listed) sk_GENERAL_NAME_push(names.get(), GENERAL_NAME_dup(name));
  }
  return Extension(X509V3_EXT_i2d(NID_subject_alt_name, 0, names.get()));
}

bool has_postgres_node_unit(const X509& certificate) {
  std::array<char, 64> unit{};
  X509_NAME_get_text_by_NID(X509_get_subject_name(&certificate), NID_organizationalUnitName,
                            unit.data(), unit.size());
  return unit.data() == kPostgresNodeUnit;
}

bool add_subject_entry(X509* certificate, int nid, std::string_view text) {
  // V_ASN1_UTF8STRING, unlike MBSTRING_UTF8, admits common names of more than 64 characters.
  return X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), nid, V_ASN1_UTF8STRING,
                                    reinterpret_cast<const unsigned char*>(text.data()),
                                    text.size(), -1, 0) == 1;
}

Status write_pem_file(const std::string& path, mode_t mode, auto write_object) {
  const Bio memory(BIO_new(BIO_s_mem()));
  CHECK(write_object(memory.get()) == 1, "cannot encode {}: {}", path, take_openssl_error());
  char* data = nullptr;
  const size_t size = BIO_get_mem_data(memory.get(), &data);

  FileSystem& file_system = get_posix_file_system();
  const std::string temporary_path = path + ".tmp";
  std::ignore = file_system.remove_file(temporary_path);
  ASSIGN_OR_RETURN(const auto file, file_system.open_file(temporary_path, {.create = true}));
  if (::chmod(temporary_path.c_str(), mode) != 0) return make_file_error("chmod", temporary_path);
  RETURN_IF_ERROR(file->write(0, {data, size}));
  RETURN_IF_ERROR(file->sync());
  return file_system.rename_file(temporary_path, path);
}

Status write_certificate(const std::string& path, const Certificate& certificate) {
  return write_pem_file(path, 0644,
                        [&](BIO* output) { return PEM_write_bio_X509(output, certificate.get()); });
}

bool has_file(const std::string& path) {
  std::error_code error;
  return std::filesystem::exists(path, error) || error;
}

Result<Key> load_or_create_key(const std::string& path) {
  if (has_file(path)) return read_pem_file<Key>(path, PEM_read_bio_PrivateKey);
  Key key(EVP_EC_gen("P-256"));
  CHECK(key != nullptr, "cannot generate a key: {}", take_openssl_error());
  RETURN_IF_ERROR(write_pem_file(path, 0600, [&](BIO* output) {
    return PEM_write_bio_PrivateKey(output, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  }));
  return key;
}

using Extensions = std::vector<std::pair<int, std::string>>;

Extensions list_extensions(const std::string& common_name) {
  Extensions extensions = {{NID_basic_constraints, "critical,CA:FALSE"},
                           {NID_key_usage, "critical,digitalSignature"}};
  const Result<Identity> identity = parse_identity(common_name);
  const bool is_external_client = identity && (identity->role == Identity::Role::kMonitor ||
                                               identity->role == Identity::Role::kApplication);
  extensions.emplace_back(NID_ext_key_usage,
                          is_external_client ? "clientAuth" : "serverAuth,clientAuth");
  // etcd 3.4 executes some requests of any client that it admits, even without a login. OpenSSL
  // knows this extension and Go does not, so etcd must refuse the certificate (RFC 5280, 4.2).
  if (is_external_client) extensions.emplace_back(NID_netscape_cert_type, "critical,client");
  return extensions;
}

/// The certificate is self-signed if `issuer` is nullptr. `hosts`, if set, is its subjectAltName.
Result<Certificate> issue_certificate(std::string_view common_name, const Key& key,
                                      int validity_days, Extensions extensions,
                                      const Authority* issuer, X509_EXTENSION* hosts = nullptr,
                                      bool is_postgres_node = false) {
  Certificate owner(X509_new());
  X509* certificate = owner.get();
  X509* issuer_certificate = issuer ? issuer->certificate.get() : certificate;
  const OpenSslPointer<BIGNUM, BN_free> serial_number(BN_new());
  bool is_valid = X509_set_version(certificate, X509_VERSION_3) &&
                  BN_rand(serial_number.get(), 127, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) &&
                  BN_to_ASN1_INTEGER(serial_number.get(), X509_get_serialNumber(certificate)) &&
                  X509_gmtime_adj(X509_getm_notBefore(certificate), -kMaxClockSkew.count()) &&
                  X509_time_adj_ex(X509_getm_notAfter(certificate), validity_days, 0, nullptr) &&
                  (!is_postgres_node ||
                   add_subject_entry(certificate, NID_organizationalUnitName, kPostgresNodeUnit)) &&
                  add_subject_entry(certificate, NID_commonName, common_name) &&
                  X509_set_issuer_name(certificate, X509_get_subject_name(issuer_certificate)) &&
                  X509_set_pubkey(certificate, key.get()) &&
                  (!hosts || X509_add_ext(certificate, hosts, -1));

  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer_certificate, certificate, nullptr, nullptr, 0);
  extensions.emplace_back(NID_subject_key_identifier, "hash");
  if (issuer) extensions.emplace_back(NID_authority_key_identifier, "keyid,issuer");
  for (const auto& [nid, value] : extensions) {
    const Extension extension(X509V3_EXT_conf_nid(nullptr, &context, nid, value.c_str()));
    is_valid = is_valid && extension && X509_add_ext(certificate, extension.get(), -1);
  }
  if (is_valid && X509_sign(certificate, (issuer ? issuer->key : key).get(), EVP_sha256()) > 0) {
    return owner;
  }
  return make_error(ErrorCode::kInvalidArgument, "cannot issue a certificate for {}: {}",
                    common_name, take_openssl_error());
}

Result<Authority> load_authority(const TlsFiles& files) {
  Authority authority;
  ASSIGN_OR_RETURN(authority.certificate,
                   read_pem_file<Certificate>(files.ca_file, PEM_read_bio_X509));
  ASSIGN_OR_RETURN(authority.key, read_pem_file<Key>(files.key_file, PEM_read_bio_PrivateKey));
  if (X509_check_private_key(authority.certificate.get(), authority.key.get()) == 1) {
    return authority;
  }
  return make_error(ErrorCode::kInvalidArgument, "{} is not the key of {}: {}", files.key_file,
                    files.ca_file, take_openssl_error());
}

Result<Authority> load_or_create_authority(const TlsFiles& files) {
  if (has_file(files.ca_file)) return load_authority(files);
  Authority authority;
  ASSIGN_OR_RETURN(authority.key, load_or_create_key(files.key_file));
  ASSIGN_OR_RETURN(authority.certificate,
                   issue_certificate("walwitness CA", authority.key, kAuthorityValidityDays,
                                     {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                                      {NID_key_usage, "critical,keyCertSign,cRLSign"}},
                                     nullptr));
  RETURN_IF_ERROR(write_certificate(files.ca_file, authority.certificate));
  return authority;
}

/// Adds `certificates` to the revocation list in `path`, which it creates for a new CA.
Status extend_revocation_list(const std::string& path, const Authority& authority,
                              const std::vector<Certificate>& certificates) {
  RevocationList owner(X509_CRL_new());
  if (has_file(path)) {
    ASSIGN_OR_RETURN(owner, read_pem_file<RevocationList>(path, PEM_read_bio_X509_CRL));
    if (X509_CRL_verify(owner.get(), authority.key.get()) != 1) {
      return make_error(ErrorCode::kInvalidArgument, "{} is not signed by its directory's CA: {}",
                        path, take_openssl_error());
    }
  } else if (has_file(std::filesystem::path(path).replace_filename("issued"))) {
    // The list is older than the first issued certificate, so it has been lost.
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is missing, and a new list would undo every revocation; copy it from a "
                      "backup or from a node's tls_crl",
                      path);
  }
  X509* issuer = authority.certificate.get();
  X509_CRL* list = owner.get();
  const Time time(X509_gmtime_adj(nullptr, -kMaxClockSkew.count()));
  // An expired list would fail every handshake, so it is valid for as long as the CA.
  bool is_valid = X509_CRL_set_version(list, X509_CRL_VERSION_2) &&
                  X509_CRL_set_issuer_name(list, X509_get_subject_name(issuer)) &&
                  X509_CRL_set1_lastUpdate(list, time.get()) &&
                  X509_CRL_set1_nextUpdate(list, X509_get0_notAfter(issuer));
  if (X509_CRL_get_ext_count(list) == 0) {
    // While a CA is replaced, two have the same name, and this tells their lists apart.
    X509V3_CTX context{};
    X509V3_set_ctx(&context, issuer, nullptr, nullptr, list, 0);
    const Extension key_id(
        X509V3_EXT_conf_nid(nullptr, &context, NID_authority_key_identifier, "keyid,issuer"));
    is_valid = is_valid && key_id && X509_CRL_add_ext(list, key_id.get(), -1);
  }
  for (const Certificate& certificate : certificates) {
    ASN1_INTEGER* serial_number = X509_get_serialNumber(certificate.get());
    if (X509_CRL_get0_by_serial(list, nullptr, serial_number) != 0) continue;
    X509_REVOKED* entry = X509_REVOKED_new();
    is_valid = X509_CRL_add0_revoked(list, entry) && is_valid &&
               X509_REVOKED_set_serialNumber(entry, serial_number) &&
               X509_REVOKED_set_revocationDate(entry, time.get());
  }
  if (!is_valid || X509_CRL_sign(list, authority.key.get(), EVP_sha256()) <= 0) {
    return make_error(ErrorCode::kInvalidArgument, "cannot sign {}: {}", path,
                      take_openssl_error());
  }
  return write_pem_file(path, 0644,
                        [&](BIO* output) { return PEM_write_bio_X509_CRL(output, list); });
}

/// A renewal keeps the key, so a leaked key is valid with every earlier certificate too.
std::string get_archive_directory(const TlsFiles& files) {
  const std::filesystem::path path = files.certificate_file;
  return path.parent_path() / "issued" / path.stem();
}

Status archive_certificate(const TlsFiles& files, const Certificate& certificate) {
  const std::string directory = get_archive_directory(files);
  const ASN1_INTEGER* serial_number = X509_get0_serialNumber(certificate.get());
  const std::span bytes(ASN1_STRING_get0_data(serial_number), ASN1_STRING_length(serial_number));
  RETURN_IF_ERROR(get_posix_file_system().create_directories(directory));
  RETURN_IF_ERROR(write_certificate(fmt::format("{}/{:02X}.crt", directory, fmt::join(bytes, "")),
                                    certificate));
  return get_posix_file_system().sync_directory(directory);
}

/// Appends the current and the archived certificates. Fails if there is none.
Status read_issued_certificates(const TlsFiles& files, std::vector<Certificate>& certificates) {
  const std::string directory = get_archive_directory(files);
  std::vector<std::string> paths;
  if (has_file(directory)) {
    ASSIGN_OR_RETURN(const auto names, get_posix_file_system().list_directory(directory));
    for (const std::string& name : names) {
      if (name.ends_with(".crt")) paths.push_back(fmt::format("{}/{}", directory, name));
    }
  }
  if (paths.empty() || has_file(files.certificate_file)) paths.push_back(files.certificate_file);
  for (const std::string& path : paths) {
    ASSIGN_OR_RETURN(certificates.emplace_back(),
                     read_pem_file<Certificate>(path, PEM_read_bio_X509));
  }
  return {};
}

/// Keeps concurrent commands from creating two CAs, or losing a revocation.
Result<std::shared_ptr<File>> lock_directory(const std::string& directory) {
  return get_posix_file_system().open_file(directory, {.read_only = true, .lock = true});
}

}  // namespace

TlsFiles get_certificate_files(const std::string& directory, std::string_view identity) {
  // curl and systemd split paths at colons, and names cannot contain a plus sign.
  std::string stem(identity);
  std::ranges::replace(stem, ':', '+');
  const std::filesystem::path path = directory;
  return {path / "ca.crt", path / (stem + ".crt"), path / (stem + ".key"), path / "ca.crl"};
}

Status create_certificates(const CertificateRequest& request) {
  for (const std::string& identity : request.identities) {
    RETURN_IF_ERROR(validate_identity(identity));
  }
  ASSIGN_OR_RETURN(const Extension requested_hosts, encode_hosts(request.hosts));

  FileSystem& file_system = get_posix_file_system();
  RETURN_IF_ERROR(file_system.create_directories(request.directory));
  ASSIGN_OR_RETURN(const auto lock, lock_directory(request.directory));
  const TlsFiles authority_files = get_certificate_files(request.directory, "ca");
  ASSIGN_OR_RETURN(const Authority authority, load_or_create_authority(authority_files));
  if (!has_file(authority_files.crl_file)) {
    RETURN_IF_ERROR(extend_revocation_list(authority_files.crl_file, authority, {}));
  }
  for (const std::string& identity : request.identities) {
    const TlsFiles files = get_certificate_files(request.directory, identity);
    Extension previous_hosts;
    bool is_postgres_node = request.is_postgres_node;
    if (has_file(files.certificate_file)) {
      const auto previous = read_pem_file<Certificate>(files.certificate_file, PEM_read_bio_X509);
      is_postgres_node |= previous && has_postgres_node_unit(**previous);
      if (request.hosts.empty() || request.should_keep_hosts) {
        RETURN_IF_ERROR(previous);
        previous_hosts =
            merge_hosts(**previous, request.hosts.empty() ? nullptr : requested_hosts.get());
      }
    }
    is_postgres_node &= identity.starts_with("database:");
    ASSIGN_OR_RETURN(const Key key, load_or_create_key(files.key_file));
    ASSIGN_OR_RETURN(
        const Certificate certificate,
        issue_certificate(identity, key, request.validity_days, list_extensions(identity),
                          &authority, (previous_hosts ? previous_hosts : requested_hosts).get(),
                          is_postgres_node));
    RETURN_IF_ERROR(archive_certificate(files, certificate));
    RETURN_IF_ERROR(write_certificate(files.certificate_file, certificate));
  }
  return file_system.sync_directory(request.directory);
}

Status revoke_certificates(const std::string& directory,
                           const std::vector<std::string>& identities) {
  ASSIGN_OR_RETURN(const auto lock, lock_directory(directory));
  const TlsFiles authority_files = get_certificate_files(directory, "ca");
  ASSIGN_OR_RETURN(const Authority authority, load_authority(authority_files));
  std::vector<Certificate> certificates;
  for (const std::string& identity : identities) {
    RETURN_IF_ERROR(validate_identity(identity));
    RETURN_IF_ERROR(
        read_issued_certificates(get_certificate_files(directory, identity), certificates));
  }
  RETURN_IF_ERROR(extend_revocation_list(authority_files.crl_file, authority, certificates));
  FileSystem& file_system = get_posix_file_system();
  for (const std::string& identity : identities) {
    const std::string path = get_certificate_files(directory, identity).key_file;
    if (has_file(path)) RETURN_IF_ERROR(file_system.rename_file(path, path + ".revoked"));
  }
  return file_system.sync_directory(directory);
}

}  // namespace walwitness
