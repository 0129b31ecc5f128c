#include "server/fragments/reference_client.h"

#include <algorithm>

#include "server/fragments/manifest_fetch.h"
#include "shared/common/test_hooks.h"
#include "shared/placement/evidence.h"
#include "shared/protocol/conversions.h"

namespace seamfs::fragments {
namespace {

// True if the group may have committed a reference at `offset` that its present history lacks.
bool may_have_lost_reference(const ClusterMap& map, const FileLayout& layout, uint64_t offset,
                             Revision stripe_revision) {
  const wire::Group& group = map.groups.at(layout.get_group(offset));
  if (stripe_revision < group.loss().revision() &&
      offset < map.get_lost_end(group.id(), layout.inode) && SEAMFS_RULE("S5.loss")) {
    return true;
  }
  return std::ranges::any_of(group.gaps(), [&](const wire::HistoryGap& gap) {
    return !gap.absent_disks().empty() && gap.data_version().epoch() <= stripe_revision &&
           stripe_revision < gap.lease_epoch() && SEAMFS_RULE("S5.gap");
  });
}

// Returns a handler for `reply_count` replies. `callback` gets all their extents, or an error.
auto join_replies(size_t reply_count, Callback<ExtentList> callback) {
  struct Join {
    Callback<ExtentList> callback;
    size_t unanswered_count = 0;
    Result<ExtentList> result;
  };
  const auto join = std::make_shared<Join>(std::move(callback), reply_count);
  return [join](const Result<stripe::FragmentReply>& reply) {
    Result<ExtentList>& result = join->result;
    if (!reply) result = std::unexpected(reply.error());
    if (result) result->insert(result->end(), reply->extents.begin(), reply->extents.end());
    if (--join->unanswered_count > 0) return;
    if (result) std::ranges::sort(*result, {}, &Extent::offset);
    join->callback(std::move(result));
  };
}

Callback<ExtentList> discard_extents(Callback<void> callback) {
  return [callback = std::move(callback)](const Result<ExtentList>& result) mutable {
    callback(result ? Status() : std::unexpected(result.error()));
  };
}

}  // namespace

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
    ExtentList extents = stripe::list_references(fetched->manifest, address.set, address.stripe);
    LiveExtents live{.layout = layout, .liveness = {.total_bytes = count_bytes(extents)}};
    live.liveness.may_have_lost_references =
        std::ranges::any_of(extents, [&](const Extent& extent) {
          return may_have_lost_reference(map_, layout, extent.offset, fetched->manifest.revision());
        });
    if (!SEAMFS_RULE("S5.all_groups")) {
      std::erase_if(extents,
                    [&, first = layout.get_group(extents.front().offset)](const Extent& extent) {
                      return layout.get_group(extent.offset) != first;
                    });
    }
    send_to_primaries(
        std::move(request), layout, extents,
        [this, live, callback = std::move(callback)](Result<ExtentList> references) mutable {
          if (!references) return callback(std::unexpected(references.error()));
          live.references = *std::move(references);
          live.liveness.live_bytes = count_bytes(live.references);
          live.liveness.may_supersede_absent_disk =
              std::ranges::any_of(live.references, [&](const Extent& extent) {
                return may_supersede_absent_disk(
                    map_.groups.at(live.layout.get_group(extent.offset)));
              });
          callback(std::move(live));
        });
  };
  fetch_manifest(client_, stripe.address, std::move(holders), std::move(close_in_groups));
}

void ReferenceClient::rewrite_extents(const stripe::StripeAddress& address, uint64_t epoch,
                                      SessionId session, LiveExtents live, bool allows_inline,
                                      Callback<void> callback) {
  Rewrite rewrite{.request = stripe::make_fragment_request(address, epoch),
                  .session = session,
                  .layout = live.layout,
                  .allows_inline = allows_inline,
                  .callback = std::move(callback)};
  rewrite.request.mutable_replace();
  reader_.resolve_references(
      address.inode, std::move(live.references),
      [this, rewrite = std::move(rewrite)](const Result<ExtentList>& bytes) mutable {
        if (!bytes) return rewrite.callback(std::unexpected(bytes.error()));
        write_bytes(std::move(rewrite), *bytes);
      });
}

void ReferenceClient::convert_inline_bytes(const wire::StripeSet& set, SessionId session,
                                           ChunkId chunk, ChunkData bytes,
                                           Callback<void> callback) {
  // A manifest's layout has to locate only the extents of its stripe.
  const FileLayout layout{.inode = chunk.inode, .group_count = 1, .first_group = chunk.group};
  Rewrite rewrite{.request = stripe::make_fragment_request({set.id(), chunk.inode}, set.epoch()),
                  .layout = layout,
                  .callback = std::move(callback)};
  const ExtentList extents = bytes.extents;
  auto commit_references = [this, rewrite = std::move(rewrite), bytes = std::move(bytes)](
                               const Result<stripe::WrittenStripe>& written) mutable {
    if (!written) return rewrite.callback(std::unexpected(written.error()));
    rewrite.request.set_stripe(written->references.front().reference.stripe);
    auto& replace = *rewrite.request.mutable_replace();
    replace.set_stripe_revision(written->revision);
    encode_version(bytes.version, replace.mutable_chunk_version());
    size_t index = 0;
    for (const Extent& reference : written->references) {
      while (!bytes.extents.at(index).get_range().contains(reference.get_range())) ++index;
      replace.add_writers(bytes.writers[index]);
    }
    replace_references(std::move(rewrite), written->references);
  };
  writer_.write_stripe(session, layout, extents, std::move(commit_references));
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
        if (!written && !rewrite.allows_inline) {
          return rewrite.callback(std::unexpected(written.error()));
        }
        if (written) rewrite.request.mutable_replace()->set_stripe_revision(written->revision);
        replace_references(std::move(rewrite), written ? written->references : bytes);
      });
}

void ReferenceClient::replace_references(Rewrite rewrite, const ExtentList& extents) {
  send_to_primaries(std::move(rewrite.request), rewrite.layout, extents,
                    discard_extents(std::move(rewrite.callback)));
}

void ReferenceClient::send_to_primaries(wire::FragmentRequest request, const FileLayout& layout,
                                        const ExtentList& extents, Callback<ExtentList> callback) {
  std::map<uint64_t, ExtentList> chunks;
  for (const Extent& extent : extents) chunks[get_chunk_index(extent.offset)].push_back(extent);
  const auto handle_reply = join_replies(chunks.size(), std::move(callback));
  for (const auto& [index, chunk] : chunks) {
    const GroupId group = layout.get_group(chunk.front().offset);
    BufferList payload;
    if (request.has_close()) {
      request.mutable_close()->set_group(group);
      request.mutable_close()->set_group_epoch(map_.groups.at(group).epoch());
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
