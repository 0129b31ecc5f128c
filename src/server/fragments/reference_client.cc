#include "server/fragments/reference_client.h"

#include <algorithm>

#include "server/fragments/manifest_fetch.h"
#include "shared/protocol/conversions.h"

namespace seamfs::fragments {

void ReferenceClient::close_stripe(const ListedStripe& stripe, Callback<LiveExtents> callback) {
  std::vector<TargetId> holders(stripe.fragments.size());
  std::ranges::transform(stripe.fragments, holders.begin(), &ListedFragment::holder);
  auto close_in_groups = [this, address = stripe.address, callback = std::move(callback)](
                             const Result<FetchedManifest>& fetched) mutable {
    if (!fetched) return callback(std::unexpected(fetched.error()));
    const FileLayout layout = decode_layout(fetched->manifest.layout());
    if (layout.inode != address.inode || layout.group_count == 0 ||
        uint64_t{layout.first_group} + layout.group_count > map_.groups.size()) {
      return callback(make_error(EBADMSG, "stripe {} has an invalid layout", address.stripe));
    }
    wire::FragmentRequest request = stripe::make_fragment_request(address, 0);
    request.mutable_close()->set_stripe_revision(fetched->manifest.revision());
    send_to_primaries(std::move(request), layout,
                      stripe::list_references(fetched->manifest, address.set, address.stripe),
                      [layout, callback = std::move(callback)](Result<ExtentList> live) mutable {
                        if (!live) return callback(std::unexpected(live.error()));
                        callback(LiveExtents{layout, *std::move(live)});
                      });
  };
  fetch_manifest(client_, stripe.address, std::move(holders), std::move(close_in_groups));
}

void ReferenceClient::rewrite_stripe(const ListedStripe& stripe, Callback<void> callback) {
  const wire::StripeSet& set = map_.stripe_sets.at(stripe.address.set);
  Rewrite rewrite{.request = stripe::make_fragment_request(stripe.address, set.epoch()),
                  .session = set.cleaner_session(),
                  .callback = std::move(callback)};
  rewrite.request.mutable_replace();
  close_stripe(stripe, [this, rewrite = std::move(rewrite)](Result<LiveExtents> live) mutable {
    if (!live) return rewrite.callback(std::unexpected(live.error()));
    if (live->references.empty()) return rewrite.callback({});
    rewrite.layout = live->layout;
    reader_.resolve_references(
        live->layout.inode, std::move(live->references),
        [this, rewrite = std::move(rewrite)](const Result<ExtentList>& bytes) mutable {
          if (!bytes) return rewrite.callback(std::unexpected(bytes.error()));
          write_bytes(std::move(rewrite), *bytes);
        });
  });
}

void ReferenceClient::write_bytes(Rewrite rewrite, const ExtentList& bytes) {
  if (rewrite.session == 0 || bytes.size() > stripe::kMaxStripeExtentCount) {
    return replace_references(std::move(rewrite), bytes);
  }
  const SessionId session = rewrite.session;
  const FileLayout layout = rewrite.layout;
  writer_.write_stripe(
      session, layout, bytes,
      [this, rewrite = std::move(rewrite),
       bytes](const Result<stripe::WrittenStripe>& written) mutable {
        if (written) rewrite.request.mutable_replace()->set_stripe_revision(written->revision);
        replace_references(std::move(rewrite), written ? written->references : bytes);
      });
}

void ReferenceClient::replace_references(Rewrite rewrite, const ExtentList& extents) {
  send_to_primaries(
      std::move(rewrite.request), rewrite.layout, extents,
      [callback = std::move(rewrite.callback)](const Result<ExtentList>& result) mutable {
        callback(result ? Status() : std::unexpected(result.error()));
      });
}

void ReferenceClient::send_to_primaries(wire::FragmentRequest request, const FileLayout& layout,
                                        const ExtentList& extents, Callback<ExtentList> callback) {
  std::map<uint64_t, ExtentList> chunks;
  for (const Extent& extent : extents) chunks[get_chunk_index(extent.offset)].push_back(extent);
  struct Join {
    Callback<ExtentList> callback;
    size_t unanswered_count = 0;
    Result<ExtentList> result;
  };
  const auto join = std::make_shared<Join>(std::move(callback), chunks.size());
  const auto handle_reply = [join](const Result<stripe::FragmentReply>& reply) {
    Result<ExtentList>& result = join->result;
    if (!reply) result = std::unexpected(reply.error());
    if (result) result->insert(result->end(), reply->extents.begin(), reply->extents.end());
    if (--join->unanswered_count > 0) return;
    if (result) std::ranges::sort(*result, {}, &Extent::offset);
    join->callback(std::move(result));
  };
  for (const auto& [index, chunk] : chunks) {
    const GroupId group = layout.get_group(chunk.front().offset);
    BufferList payload;
    if (request.has_close()) {
      request.mutable_close()->set_group(group);
      encode_range({chunk.front().offset, chunk.back().get_range().end},
                   request.mutable_close()->mutable_range());
    } else {
      request.mutable_replace()->set_group(group);
      request.mutable_replace()->clear_extents();
      encode_extents(chunk, request.mutable_replace()->mutable_extents(), payload);
    }
    client_.submit(map_.groups.at(group).primary(), request, handle_reply, std::move(payload));
  }
}

}  // namespace seamfs::fragments
