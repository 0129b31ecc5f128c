#include "server/fragments/maintenance/reference_client.h"

#include <algorithm>

#include "server/fragments/maintenance/manifest_fetch.h"
#include "shared/common/callbacks.h"
#include "shared/common/test_hooks.h"
#include "shared/placement/evidence.h"
#include "shared/protocol/conversions.h"

namespace seamfs::fragments {
namespace {

// True if the group has an accepted loss that may include a reference at `offset`.
bool may_be_in_loss(const ClusterMap& map, const FileLayout& layout, uint64_t offset,
                    Revision stripe_revision) {
  const wire::Group& group = map.groups.at(layout.get_group(offset));
  return stripe_revision < group.loss().revision() &&
         offset < map.get_lost_end(group.id(), layout.inode) && SEAMFS_RULE("S5.loss");
}

// True if a missing disk may have committed a reference that the group's present history lacks.
bool may_be_in_gap(const wire::Group& group, Revision stripe_revision) {
  return std::ranges::any_of(group.gaps(), [&](const wire::HistoryGap& gap) {
    // The disk also lacks the rewrites of older stripes.
    const bool may_be_rewritten = gap.permits_rewrites() && SEAMFS_RULE("S5.rewritten");
    return retains_stripes(group, gap) &&
           (gap.data_version().epoch() <= stripe_revision || may_be_rewritten) &&
           stripe_revision < gap.lease_epoch() && SEAMFS_RULE("S5.gap");
  });
}

// An absent backup may have the only reference only if version 0.2.0 has left the replicas
// different. It has never stored a file with spans.
std::vector<TargetId> list_required_backups(const ClusterMap& map, const wire::Group& group,
                                            const LiveExtents& live) {
  std::vector<TargetId> backups = list_backups(map, group);
  if (live.layout.span_shift != 0 || !live.unverified_groups.contains(group.id()) ||
      !SEAMFS_RULE("S5.unverified")) {
    std::erase_if(backups, [&](TargetId backup) { return !map.targets.at(backup).is_up(); });
  }
  return backups;
}

bool has_absent_backup(const ClusterMap& map, const LiveExtents& live, const ExtentList& extents) {
  std::set<GroupId> groups;
  for (const Extent& extent : extents) groups.insert(live.layout.get_group(extent.offset));
  return std::ranges::any_of(groups, [&](GroupId group) {
    return std::ranges::any_of(list_required_backups(map, map.groups.at(group), live),
                               [&](TargetId backup) { return !map.targets.at(backup).is_up(); });
  });
}

std::vector<TargetId> list_primary(const wire::Group& group) { return {group.primary()}; }

// Leaves one reference for each stored extent. `references` name one stripe.
void merge_references(ExtentList& references) {
  std::ranges::sort(references, {}, &Extent::offset);
  const auto get_stored_offset = [](const Extent& extent) {
    return extent.offset - extent.reference.skipped_bytes;
  };
  ExtentList merged;
  for (const Extent& extent : references) {
    if (merged.empty() || get_stored_offset(merged.back()) != get_stored_offset(extent)) {
      merged.push_back(extent);
    } else {
      stripe::extend_reference(merged.back(), extent);
    }
  }
  references = std::move(merged);
}

Callback<LiveExtents> discard_extents(Callback<void> callback) {
  return [callback = std::move(callback)](const Result<LiveExtents>& result) mutable {
    callback(result ? Status() : std::unexpected(result.error()));
  };
}

}  // namespace

std::vector<TargetId> list_backups(const ClusterMap& map, const wire::Group& group) {
  std::vector<TargetId> backups;
  for (const TargetId id : list_holders(group)) {
    const wire::Target& target = map.targets.at(id);
    if (id != group.primary() && (target.is_up() || !target.is_out())) backups.push_back(id);
  }
  return backups;
}

// Collects the references in the replies for all chunks of a stripe, or an error.
struct ReferenceClient::Collector {
  void add_reply(const Result<stripe::FragmentReply>& reply) {
    if (!reply) result = std::unexpected(reply.error());
    if (!result) return;
    ExtentList& references = result->references;
    references.insert(references.end(), reply->extents.begin(), reply->extents.end());
    result->liveness.live_bytes += count_bytes(reply->extents);
    // In the response to a Close, `is_lost` means that the primary may have lost references.
    result->liveness.may_have_lost_references |= reply->response->maintenance().is_lost();
    for (const wire::Range& range : reply->response->overwritten_ranges()) {
      result->overwritten_ranges.insert(decode_range(range));
    }
    result->is_fragmented |= references.size() > stripe::kMaxStripeExtentCount;
    if (result->is_fragmented) merge_references(references);
  }

  Result<LiveExtents> result;
};

void ReferenceClient::close_stripe(const ListedStripe& stripe, Callback<LiveExtents> callback) {
  std::vector<TargetId> holders(stripe.fragments.size());
  std::ranges::transform(stripe.fragments, holders.begin(), &ListedFragment::holder);
  auto close_in_groups = [this, address = stripe.address, callback = std::move(callback)](
                             const Result<FetchedManifest>& fetched) mutable {
    if (!fetched) return callback(std::unexpected(fetched.error()));
    const FileLayout layout = decode_layout(fetched->manifest.layout());
    if (layout.inode != address.inode || layout.group_count == 0 ||
        uint64_t{layout.first_group} + layout.group_count > map_.groups.size() ||
        !std::ranges::all_of(fetched->manifest.offsets(),
                             [&](uint64_t offset) { return layout.is_band_known(offset); })) {
      return callback(make_error(EBADMSG, "stripe {} has an invalid layout", address.stripe));
    }
    wire::FragmentRequest request = stripe::make_fragment_request(address, 0);
    request.mutable_close()->set_stripe_revision(fetched->manifest.revision());
    ExtentList extents = stripe::list_references(fetched->manifest, address.set, address.stripe);
    LiveExtents live{.layout = layout, .liveness = {.total_bytes = count_bytes(extents)}};
    const Revision revision = fetched->manifest.revision();
    std::vector<ByteRange> gap_ranges;
    for (const Extent& extent : extents) {
      live.liveness.may_have_lost_references |=
          may_be_in_loss(map_, layout, extent.offset, revision);
      if (may_be_in_gap(map_.groups.at(layout.get_group(extent.offset)), revision)) {
        gap_ranges.push_back(extent.get_range());
      }
    }
    if (!SEAMFS_RULE("S5.all_groups")) {
      std::erase_if(extents,
                    [&, first = layout.get_group(extents.front().offset)](const Extent& extent) {
                      return layout.get_group(extent.offset) != first;
                    });
    }
    send_to_groups(
        request, layout, extents, list_primary,
        [this, request, extents, live, gap_ranges,
         callback = std::move(callback)](Result<LiveExtents> found) mutable {
          if (!found) return callback(std::unexpected(found.error()));
          live.references = std::move(found->references);
          live.is_fragmented = found->is_fragmented;
          live.unverified_groups = std::move(found->unverified_groups);
          live.liveness.live_bytes = found->liveness.live_bytes;
          live.liveness.may_have_lost_references |=
              found->liveness.may_have_lost_references ||
              std::ranges::any_of(gap_ranges, [&](ByteRange range) {
                return !found->overwritten_ranges.contains(range) || !SEAMFS_RULE("S5.overwritten");
              });
          live.liveness.may_supersede_absent_disk =
              std::ranges::any_of(live.references, [&](const Extent& extent) {
                return may_supersede_absent_disk(
                    map_.groups.at(live.layout.get_group(extent.offset)));
              });
          live.liveness.has_absent_backup = has_absent_backup(map_, live, extents);
          // The backups also reveal an uncommitted overwrite and an absent disk.
          if (live.references.empty() && !live.liveness.may_have_lost_references &&
              SEAMFS_RULE("S5.backups") && SEAMFS_RULE("S5.commit") && SEAMFS_RULE("S5.gap")) {
            return check_backups(std::move(request), extents, std::move(live), std::move(callback));
          }
          callback(std::move(live));
        });
  };
  fetch_manifest(client_, stripe.address, std::move(holders), std::move(close_in_groups));
}

void ReferenceClient::check_backups(wire::FragmentRequest request, const ExtentList& extents,
                                    LiveExtents live, Callback<LiveExtents> callback) {
  const FileLayout layout = live.layout;
  const auto list_receivers = [this, live](const wire::Group& group) {
    return list_required_backups(map_, group, live);
  };
  auto handle_references = [this, live = std::move(live), callback = std::move(callback)](
                               const Result<LiveExtents>& found) mutable {
    if (!found) return callback(std::unexpected(found.error()));
    for (const Extent& extent : found->references) {
      const wire::Group& group = map_.groups.at(live.layout.get_group(extent.offset));
      // The resync either removes the reference or reports the file.
      if (std::ssize(list_backups(map_, group)) >= group.in_sync_size()) {
        return callback(make_error(EAGAIN, "a backup of group {} is not in sync", group.id()));
      }
    }
    live.liveness.may_have_lost_references = !found->references.empty();
    callback(std::move(live));
  };
  send_to_groups(std::move(request), layout, extents, list_receivers, std::move(handle_references));
}

void ReferenceClient::rewrite_extents(const stripe::StripeAddress& address, uint64_t epoch,
                                      SessionId session, LiveExtents live, bool allows_inline,
                                      Callback<void> callback) {
  Rewrite rewrite{.request = stripe::make_fragment_request(address, epoch),
                  .session = live.is_fragmented ? 0 : session,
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

void ReferenceClient::write_bytes(Rewrite rewrite, const ExtentList& bytes) {
  if (rewrite.session == 0) return replace_references(std::move(rewrite), bytes);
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
  send_to_groups(std::move(rewrite.request), rewrite.layout, extents, list_primary,
                 discard_extents(std::move(rewrite.callback)));
}

void ReferenceClient::send_to_groups(wire::FragmentRequest request, const FileLayout& layout,
                                     const ExtentList& extents,
                                     const ReceiverSelector& list_receivers,
                                     Callback<LiveExtents> callback) {
  std::map<uint64_t, ExtentList> chunks;
  for (const Extent& extent : extents) chunks[get_chunk_index(extent.offset)].push_back(extent);
  struct Part {
    const ExtentList& extents;
    const wire::Group& group;
    TargetId receiver = 0;
  };
  std::vector<Part> parts;
  for (const auto& [index, chunk] : chunks) {
    const wire::Group& group = map_.groups.at(layout.get_group(chunk.front().offset));
    for (const TargetId target : list_receivers(group)) parts.push_back({chunk, group, target});
  }
  if (parts.empty()) return callback(make_error(EAGAIN, "inode {} has no backup", layout.inode));
  const auto collector = std::make_shared<Collector>();
  const auto send_part = [&](size_t index, Callback<void> done) {
    const Part& part = parts[index];
    if (request.has_close()) {
      request.mutable_close()->set_group(part.group.id());
      request.mutable_close()->set_group_epoch(part.group.epoch());
    } else {
      request.mutable_replace()->set_group(part.group.id());
    }
    send_pages(part.receiver, request, part.extents, 0, collector, std::move(done));
  };
  join_all<void>(parts.size(), send_part,
                 [collector, callback = std::move(callback)](const auto& /*results*/) mutable {
                   Result<LiveExtents>& result = collector->result;
                   if (result) std::ranges::sort(result->references, {}, &Extent::offset);
                   callback(std::move(result));
                 });
}

void ReferenceClient::send_pages(TargetId receiver, wire::FragmentRequest request,
                                 ExtentList extents, uint64_t offset,
                                 std::shared_ptr<Collector> collector, Callback<void> done) {
  std::erase_if(extents, [&](const Extent& extent) { return extent.get_range().end <= offset; });
  extents.front() = extents.front().crop({offset, kMaxFileBytes});
  const ByteRange range{extents.front().offset, extents.back().get_range().end};
  wire::FragmentRequest page = request;
  BufferList payload;
  if (page.has_close()) {
    encode_range(range, page.mutable_close()->mutable_range());
  } else {
    encode_extents(extents, page.mutable_replace()->mutable_extents(), payload);
  }
  auto handle_reply = [this, receiver, range, request = std::move(request),
                       extents = std::move(extents), collector = std::move(collector),
                       done = std::move(done)](const Result<stripe::FragmentReply>& reply) mutable {
    collector->add_reply(reply);
    if (collector->result && request.has_close() &&
        !reply->response->maintenance().are_replicas_equal()) {
      collector->result->unverified_groups.insert(request.close().group());
    }
    const uint64_t next_offset = collector->result ? reply->response->next_offset() : 0;
    if (next_offset == 0) return done({});
    if (next_offset <= range.begin || next_offset >= range.end) {
      collector->add_reply(make_error(EPROTO, "next_offset={} is outside ({}, {})", next_offset,
                                      range.begin, range.end));
      return done({});
    }
    send_pages(receiver, std::move(request), std::move(extents), next_offset, std::move(collector),
               std::move(done));
  };
  client_.submit(receiver, std::move(page), std::move(handle_reply), std::move(payload));
}

}  // namespace seamfs::fragments
