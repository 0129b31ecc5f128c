#include "server/fragments/maintenance/parity_check.h"

#include <algorithm>

#include "shared/common/callbacks.h"

namespace seamfs::fragments {
namespace {

// Returns an empty buffer unless the holder has the intact fragment `index`. Corrupt data is an
// error, because the stored parity is needed for its repair.
Result<Buffer> extract_signature(const Result<stripe::FragmentReply>& reply, uint32_t index,
                                 bool is_parity) {
  if (!reply && (reply.error().code == ENOENT || (reply.error().code == EBADMSG && is_parity))) {
    return Buffer();
  }
  SEAMFS_RETURN_IF_ERROR(reply);
  const std::string& bytes = reply->response->signature();
  if (reply->response->shape().index() != index || bytes.size() != stripe::kSignatureBytes) {
    return Buffer();
  }
  Buffer signature = Buffer::allocate(bytes.size());
  std::ranges::copy(std::as_bytes(std::span(bytes)), signature.get_mutable_bytes().begin());
  return signature;
}

Result<bool> compare_signatures(const ListedStripe& stripe,
                                const std::vector<Result<Buffer>>& signatures) {
  for (const Result<Buffer>& signature : signatures) SEAMFS_RETURN_IF_ERROR(signature);
  std::vector<ExtentList> data(stripe.data_count);
  for (size_t position = 0; position < signatures.size(); ++position) {
    if (signatures[position]->empty()) return false;
    const uint32_t index = stripe.fragments[position].index;
    if (index < stripe.data_count) data[index] = {{0, *signatures[position]}};
  }
  if (std::ranges::any_of(data, &ExtentList::empty)) return false;
  const BufferList parity = stripe::compute_parity(data, stripe.parity_count);
  for (size_t position = 0; position < signatures.size(); ++position) {
    const uint32_t index = stripe.fragments[position].index;
    if (index >= stripe.data_count &&
        !std::ranges::equal(parity.at(index - stripe.data_count).get_bytes(),
                            signatures[position]->get_bytes())) {
      return false;
    }
  }
  return true;
}

}  // namespace

void check_parity(stripe::FragmentClient& client, const ListedStripe& stripe, uint64_t epoch,
                  Callback<bool> callback) {
  wire::FragmentRequest request = stripe::make_fragment_request(stripe.address, epoch);
  request.mutable_verify()->set_returns_signature(true);
  const auto request_signature = [&](size_t position, Callback<Buffer> handle_signature) {
    const ListedFragment& fragment = stripe.fragments[position];
    client.submit(fragment.holder, request,
                  [index = fragment.index, is_parity = fragment.index >= stripe.data_count,
                   handle_signature = std::move(handle_signature)](
                      const Result<stripe::FragmentReply>& reply) mutable {
                    handle_signature(extract_signature(reply, index, is_parity));
                  });
  };
  join_all<Buffer>(
      stripe.fragments.size(), request_signature,
      [stripe, callback = std::move(callback)](const std::vector<Result<Buffer>>& results) mutable {
        callback(compare_signatures(stripe, results));
      });
}

}  // namespace seamfs::fragments
