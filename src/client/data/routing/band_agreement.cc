#include "client/data/routing/band_agreement.h"

#include "shared/common/callbacks.h"
#include "shared/common/test_hooks.h"

namespace seamfs::client {
namespace {

using StrideCallback = Callback<std::optional<uint64_t>>;
using Records = std::vector<wire::BandRecord>;

// The group of the file's first chunk decides. The others keep copies, which outlive its loss.
struct Agreement {
  RequestRouter* router;
  const CallbackScope* scope;
  FileLayout layout;
  uint64_t band_index = 0;
  Revision start_revision = 0;

  void send_to_group(GroupId group, const wire::BandRecord& record,
                     Callback<wire::BandRecord> callback) const {
    wire::DataRequest request = make_request(group, layout);
    request.mutable_band()->set_index(band_index);
    *request.mutable_band()->mutable_record() = record;
    router->submit(*scope, std::move(request),
                   on_success<Reply>(std::move(callback), [](const Reply& reply, auto finish) {
                     finish(reply.response->band());
                   }));
  }

  void send_to_other_groups(const wire::BandRecord& record, Callback<Records> callback) const {
    std::vector<GroupId> groups = layout.list_all_groups();
    std::erase(groups, layout.get_group(0));
    join_all<wire::BandRecord>(
        groups.size(),
        [&](size_t index, auto done) { send_to_group(groups[index], record, std::move(done)); },
        [callback = std::move(callback)](auto replies) mutable {
          Records records;
          for (auto& reply : replies) {
            if (!reply) return callback(std::unexpected(reply.error()));
            records.push_back(*std::move(reply));
          }
          callback(std::move(records));
        });
  }

  // A loss may have erased a group's copy, so it makes the earlier records incomplete.
  [[nodiscard]] bool is_complete(const wire::BandRecord& record) const {
    return record.complete_revision() != 0 &&
           std::ranges::all_of(layout.list_all_groups(), [&](GroupId group) {
             const auto entry = router->get_map().groups.find(group);
             return entry == router->get_map().groups.end() ||
                    entry->second.loss().revision() <= record.complete_revision() ||
                    !SEAMFS_RULE("B1.loss");
           });
  }

  [[nodiscard]] std::unexpected<Error> make_conflict_error() const {
    return make_error(EIO, "the groups store different strides: inode={} band={}", layout.inode,
                      band_index);
  }

  void query_first_group(std::optional<uint64_t> proposal, StrideCallback callback) const {
    auto next = [*this, proposal](const wire::BandRecord& record, StrideCallback finish) {
      if (record.has_stride()) return complete_record(record, std::move(finish));
      if (!proposal) return finish(std::nullopt);
      query_other_groups(*proposal, std::move(finish));
    };
    send_to_group(layout.get_group(0), {}, on_success<wire::BandRecord>(std::move(callback), next));
  }

  void query_other_groups(uint64_t proposal, StrideCallback callback) const {
    auto next = [*this, proposal](const Records& records, StrideCallback finish) {
      const auto stored = std::ranges::find_if(records, &wire::BandRecord::has_stride);
      const bool is_stored = stored != records.end() && SEAMFS_RULE("B1.copies");
      propose_stride(is_stored ? stored->stride() : proposal, std::move(finish));
    };
    send_to_other_groups({}, on_success<Records>(std::move(callback), next));
  }

  void propose_stride(uint64_t stride, StrideCallback callback) const {
    wire::BandRecord proposed;
    proposed.set_stride(stride);
    auto next = [*this](const wire::BandRecord& record, StrideCallback finish) {
      complete_record(record, std::move(finish));
    };
    send_to_group(layout.get_group(0), proposed,
                  on_success<wire::BandRecord>(std::move(callback), next));
  }

  // `record` is that of the first group.
  void complete_record(wire::BandRecord record, StrideCallback callback) const {
    if (is_complete(record)) return callback(record.stride());
    record.clear_complete_revision();
    auto next = [*this, record](const Records& records, StrideCallback finish) {
      const auto is_equal = [&](const wire::BandRecord& copy) {
        return copy.has_stride() && copy.stride() == record.stride();
      };
      if (!std::ranges::all_of(records, is_equal)) return finish(make_conflict_error());
      mark_as_complete(record, std::move(finish));
    };
    send_to_other_groups(record, on_success<Records>(std::move(callback), next));
  }

  void mark_as_complete(wire::BandRecord record, StrideCallback callback) const {
    record.set_complete_revision(start_revision);
    auto next = [*this, stride = record.stride()](const wire::BandRecord& stored,
                                                  StrideCallback finish) {
      if (stored.stride() != stride) return finish(make_conflict_error());
      if (stride != 0) SEAMFS_COVER("client.columns_decided");
      finish(stride);
    };
    send_to_group(layout.get_group(0), record,
                  on_success<wire::BandRecord>(std::move(callback), next));
  }
};

}  // namespace

void agree_on_stride(RequestRouter& router, const CallbackScope& scope, const FileLayout& layout,
                     uint64_t band_index, std::optional<uint64_t> proposal,
                     StrideCallback callback) {
  const Agreement agreement{&router, &scope, layout, band_index, router.get_map().revision};
  agreement.query_first_group(proposal, std::move(callback));
}

}  // namespace seamfs::client
