#include "shared/rpc/certificates.h"

#include <arpa/inet.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <array>

#include "shared/common/durable_file.h"
#include "shared/rpc/openssl_support.h"

namespace seamfs {
namespace {

using rpc::OpensslPointer;

constexpr int kAuthorityValidityDays = 30 * 365;
// Certificates start in the past, so that a machine with a slow clock accepts them.
constexpr int kBackdatedDays = 2;
constexpr size_t kMaxCommonNameBytes = 64;  // RFC 5280, ub-common-name.

struct Identity {
  OpensslPointer<X509> certificate;
  OpensslPointer<EVP_PKEY> key;
};

using ExtensionList = std::vector<std::pair<int, std::string>>;

Status write_pem_file(const std::filesystem::path& path, BIO& contents, mode_t mode) {
  char* data = nullptr;
  const size_t size = BIO_get_mem_data(&contents, &data);
  return replace_file(path, {data, size}, mode);
}

Status write_certificate(const X509& certificate, const std::filesystem::path& path) {
  const OpensslPointer<BIO> pem(BIO_new(BIO_s_mem()));
  SEAMFS_CHECK(PEM_write_bio_X509(pem.get(), &certificate) == 1);
  return write_pem_file(path, *pem, 0644);
}

Status write_identity(const Identity& identity, const std::filesystem::path& certificate_path,
                      const std::filesystem::path& key_path) {
  const OpensslPointer<BIO> pem(BIO_new(BIO_s_secmem()));
  SEAMFS_CHECK(PEM_write_bio_PrivateKey(pem.get(), identity.key.get(), nullptr, nullptr, 0, nullptr,
                                        nullptr) == 1);
  SEAMFS_RETURN_IF_ERROR(write_pem_file(key_path, *pem, 0600));
  return write_certificate(*identity.certificate, certificate_path);
}

bool add_subject_entry(X509& certificate, int field, const std::string& value) {
  return X509_NAME_add_entry_by_NID(X509_get_subject_name(&certificate), field, MBSTRING_UTF8,
                                    reinterpret_cast<const unsigned char*>(value.c_str()), -1, -1,
                                    0) == 1;
}

bool add_extensions(X509& certificate, X509& issuer, const ExtensionList& extensions) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, &issuer, &certificate, nullptr, nullptr, 0);
  return std::ranges::all_of(extensions, [&](const auto& entry) {
    const OpensslPointer<X509_EXTENSION> extension(
        X509V3_EXT_conf_nid(nullptr, &context, entry.first, entry.second.c_str()));
    return extension && X509_add_ext(&certificate, extension.get(), -1) == 1;
  });
}

// The certificate is self-signed if `authority` is null.
Result<Identity> create_identity(const std::string& name, const std::string& unit,
                                 int validity_days, const ExtensionList& extensions,
                                 const Identity* authority) {
  if (name.empty() || name.size() > kMaxCommonNameBytes) {
    return make_error(EINVAL, "certificate name \"{}\" must have 1 to {} bytes", name,
                      kMaxCommonNameBytes);
  }
  Identity identity{OpensslPointer<X509>(X509_new()),
                    OpensslPointer<EVP_PKEY>(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"))};
  const Identity& issuer = authority != nullptr ? *authority : identity;
  X509* certificate = identity.certificate.get();
  uint64_t serial = 0;
  const bool is_signed =
      identity.key && RAND_bytes(reinterpret_cast<unsigned char*>(&serial), sizeof(serial)) == 1 &&
      X509_set_version(certificate, X509_VERSION_3) == 1 &&
      ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial | 1) == 1 &&
      X509_time_adj_ex(X509_getm_notBefore(certificate), -kBackdatedDays, 0, nullptr) != nullptr &&
      X509_time_adj_ex(X509_getm_notAfter(certificate), validity_days, 0, nullptr) != nullptr &&
      X509_set_pubkey(certificate, identity.key.get()) == 1 &&
      add_subject_entry(*certificate, NID_organizationalUnitName, unit) &&
      add_subject_entry(*certificate, NID_commonName, name) &&
      X509_set_issuer_name(certificate, X509_get_subject_name(issuer.certificate.get())) == 1 &&
      add_extensions(*certificate, *issuer.certificate, extensions) &&
      X509_sign(certificate, issuer.key.get(), EVP_sha256()) > 0;
  if (!is_signed) {
    return make_error(EINVAL, "cannot create certificate \"{}\": {}", name,
                      rpc::take_openssl_error());
  }
  return identity;
}

Result<std::string> format_alternative_names(const std::vector<std::string>& hosts) {
  std::string names;
  for (const std::string& host : hosts) {
    in6_addr address{};
    const bool is_ip_address = inet_pton(AF_INET, host.c_str(), &address) == 1 ||
                               inet_pton(AF_INET6, host.c_str(), &address) == 1;
    if (!is_ip_address && (host.empty() || host.find_first_of(",: ") != std::string::npos)) {
      return make_error(EINVAL, "\"{}\" is not a host name or an IP address", host);
    }
    names += fmt::format("{}{}:{}", names.empty() ? "" : ",", is_ip_address ? "IP" : "DNS", host);
  }
  return names;
}

Result<Identity> read_authority(const AuthorityFiles& files) {
  auto certificate = rpc::read_certificate(files.certificate);
  SEAMFS_RETURN_IF_ERROR(certificate);
  auto key = rpc::read_private_key(files.key);
  SEAMFS_RETURN_IF_ERROR(key);
  if (X509_check_private_key(certificate->get(), key->get()) != 1) {
    return make_error(EINVAL, "key {} does not match certificate {}: {}", files.key.string(),
                      files.certificate.string(), rpc::take_openssl_error());
  }
  return Identity{std::move(*certificate), std::move(*key)};
}

}  // namespace

Status create_authority(const std::string& name, const AuthorityFiles& output) {
  const auto authority = create_identity(name, "authority", kAuthorityValidityDays,
                                         {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                                          {NID_key_usage, "critical,keyCertSign,cRLSign"},
                                          {NID_subject_key_identifier, "hash"}},
                                         nullptr);
  SEAMFS_RETURN_IF_ERROR(authority);
  return write_identity(*authority, output.certificate, output.key);
}

Status issue_certificate(const AuthorityFiles& authority, const CertificateRequest& request,
                         const TlsFiles& output) {
  const auto issuer = read_authority(authority);
  SEAMFS_RETURN_IF_ERROR(issuer);
  const auto alternative_names = format_alternative_names(request.hosts);
  SEAMFS_RETURN_IF_ERROR(alternative_names);
  ExtensionList extensions{{NID_basic_constraints, "critical,CA:FALSE"},
                           {NID_key_usage, "critical,digitalSignature"},
                           {NID_ext_key_usage, "serverAuth,clientAuth"},
                           {NID_authority_key_identifier, "keyid"}};
  if (!request.hosts.empty()) extensions.emplace_back(NID_subject_alt_name, *alternative_names);

  const auto identity = create_identity(
      request.name,
      request.is_read_only ? rpc::kReadOnlyRoleName : rpc::get_role_name(request.role),
      request.validity_days, extensions, &*issuer);
  SEAMFS_RETURN_IF_ERROR(identity);
  SEAMFS_RETURN_IF_ERROR(write_certificate(*issuer->certificate, output.authority));
  return write_identity(*identity, output.certificate, output.key);
}

Result<CertificateDescription> read_certificate_file(const std::filesystem::path& path) {
  const auto certificate = rpc::read_certificate(path);
  SEAMFS_RETURN_IF_ERROR(certificate);
  const auto role = rpc::get_certificate_role(**certificate);
  SEAMFS_RETURN_IF_ERROR(role);
  return CertificateDescription{*role, rpc::get_certificate_info(**certificate)};
}

Result<std::vector<std::string>> read_certificate_hosts(const std::filesystem::path& path) {
  const auto certificate = rpc::read_certificate(path);
  SEAMFS_RETURN_IF_ERROR(certificate);
  const std::unique_ptr<GENERAL_NAMES, decltype(&GENERAL_NAMES_free)> names(
      static_cast<GENERAL_NAMES*>(
          X509_get_ext_d2i(certificate->get(), NID_subject_alt_name, nullptr, nullptr)),
      GENERAL_NAMES_free);
  std::vector<std::string> hosts;
  for (int index = 0; index < sk_GENERAL_NAME_num(names.get()); ++index) {
    int type = 0;
    const void* value = GENERAL_NAME_get0_value(sk_GENERAL_NAME_value(names.get(), index), &type);
    if (type != GEN_DNS && type != GEN_IPADD) continue;
    const unsigned char* bytes = ASN1_STRING_get0_data(static_cast<const ASN1_STRING*>(value));
    const size_t size = ASN1_STRING_length(static_cast<const ASN1_STRING*>(value));
    if (type == GEN_DNS) {
      hosts.emplace_back(bytes, bytes + size);
    } else if (size == sizeof(in_addr) || size == sizeof(in6_addr)) {
      std::array<char, INET6_ADDRSTRLEN> text{};
      hosts.emplace_back(
          inet_ntop(size == sizeof(in_addr) ? AF_INET : AF_INET6, bytes, text.data(), text.size()));
    }
  }
  return hosts;
}

}  // namespace seamfs
