#include "shared/cluster/revision_signature.h"

#include <openssl/hmac.h>

#include <array>

#include "shared/common/result.h"

namespace seamfs {

uint64_t sign_revision(uint64_t key, Revision revision) {
  std::array<uint64_t, EVP_MAX_MD_SIZE / sizeof(uint64_t)> digest{};
  SEAMFS_CHECK(HMAC(EVP_sha256(), &key, sizeof(key), reinterpret_cast<unsigned char*>(&revision),
                    sizeof(revision), reinterpret_cast<unsigned char*>(digest.data()), nullptr));
  return digest.front();
}

}  // namespace seamfs
