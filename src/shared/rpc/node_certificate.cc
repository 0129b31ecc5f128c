#include "shared/rpc/node_certificate.h"

#include <spdlog/spdlog.h>

#include "shared/rpc/tls_session.h"

namespace seamfs::rpc {

Result<std::shared_ptr<NodeCertificate>> NodeCertificate::load_files(const TlsFiles& files) {
  auto node = std::make_shared<NodeCertificate>();
  node->files_ = files;
  node->file_version_ = node->read_file_version();
  auto context = create_tls_context(files);
  SEAMFS_RETURN_IF_ERROR(context);
  node->context_ = std::move(*context);
  node->adopt_certificate(*node->context_);
  SSL_CTX_set_cert_cb(node->context_.get(), select_certificate, node.get());
  return node;
}

CertificateInfo NodeCertificate::get_info() {
  const std::lock_guard lock(mutex_);
  return info_;
}

void NodeCertificate::reload_files() {
  const FileVersion version = read_file_version();
  if (version == file_version_) return;
  const auto context = create_tls_context(files_);
  if (context) {
    file_version_ = version;
    adopt_certificate(**context);
    copy_ticket_keys(**context, *context_);
    tickets_.clear();  // A resumed session keeps the certificates of its first handshake.
    spdlog::info("using the renewed certificate {}", files_.certificate.string());
  } else if (std::exchange(invalid_file_version_, version) != version) {
    spdlog::warn("keeping the previous certificate: {}", context.error().message);
  }
}

int NodeCertificate::select_certificate(SSL* session, void* argument) {
  auto& node = *static_cast<NodeCertificate*>(argument);
  const std::lock_guard lock(node.mutex_);
  return SSL_use_cert_and_key(session, node.certificate_.get(), node.key_.get(), nullptr, 1);
}

NodeCertificate::FileVersion NodeCertificate::read_file_version() const {
  std::error_code error;
  return {std::filesystem::last_write_time(files_.certificate, error),
          std::filesystem::last_write_time(files_.key, error)};
}

void NodeCertificate::adopt_certificate(const SSL_CTX& source) {
  OpensslPointer<X509> certificate(SSL_CTX_get0_certificate(&source));
  OpensslPointer<EVP_PKEY> key(SSL_CTX_get0_privatekey(&source));
  SEAMFS_CHECK(X509_up_ref(certificate.get()) == 1 && EVP_PKEY_up_ref(key.get()) == 1);
  CertificateInfo info = get_certificate_info(*certificate);
  const std::lock_guard lock(mutex_);
  certificate_.swap(certificate);
  key_.swap(key);
  info_ = std::move(info);
}

}  // namespace seamfs::rpc
