#include "server/fragments/maintenance/conversion.h"

#include <algorithm>
#include <memory>
#include <span>

#include "shared/common/callbacks.h"
#include "shared/common/extent_checks.h"
#include "shared/common/test_hooks.h"

namespace seamfs::fragments {
namespace {

// Overwrites may have split the sources. The parts beyond this count keep their old copies.
constexpr size_t kMaxCommittedExtentCount = 2 * stripe::kMaxStripeExtentCount;

// Owned by the callbacks of its unfinished steps.
class Conversion : public std::enable_shared_from_this<Conversion> {
 public:
  Conversion(const FragmentContext& context, stripe::StripeReader& reader,
             GroupStripeWriter& writer, GroupFile file, SourceExtents sources,
             std::function<void(const SourceExtents&)> callback)
      : context_(context),
        reader_(reader),
        writer_(writer),
        file_(file),
        sources_(std::move(sources)),
        callback_(std::move(callback)) {
    for (auto begin = sources_.begin(); begin != sources_.end();) {
      const uint64_t chunk_end = get_chunk_range(get_chunk_index(begin->range.begin)).end;
      const auto end = std::find_if(begin, sources_.end(), [&](const SourceExtent& source) {
        return source.range.begin >= chunk_end;
      });
      chunks_.emplace_back(std::exchange(begin, end), end);
    }
  }

  void read_sources() {
    join_all<ExtentList>(
        chunks_.size(),
        [this](size_t index, Callback<ExtentList> callback) {
          read_chunk(chunks_[index], std::move(callback));
        },
        std::bind_front(&Conversion::write_stripe, shared_from_this()));
  }

 private:
  using ChunkSources = std::span<const SourceExtent>;

  static ByteRange get_bounds(ChunkSources sources) {
    return {sources.front().range.begin, sources.back().range.end};
  }
  [[nodiscard]] ChunkId get_chunk(ChunkSources sources) const {
    return {file_.group, file_.inode, get_chunk_index(sources.front().range.begin)};
  }

  void read_chunk(ChunkSources sources, Callback<ExtentList> callback) {
    auto resolve_extents = [this, sources](const ChunkData& data, Callback<ExtentList> next) {
      RangeSet ranges;
      for (const SourceExtent& source : sources) ranges.insert(source.range);
      ExtentList extents;
      for (const Extent& extent : data.extents) {
        for (const ByteRange part : ranges.list_ranges(extent.get_range())) {
          extents.push_back(extent.crop(part));
        }
      }
      if (std::ranges::none_of(extents, &Extent::is_reference)) return next(std::move(extents));
      SEAMFS_COVER("collection.narrow_stripe_merged");
      reader_.resolve_references(file_.inode, std::move(extents), std::move(next));
    };
    context_.store.read_from_disk(get_chunk(sources), get_bounds(sources),
                                  on_success<ChunkData>(std::move(callback), resolve_extents));
  }

  // One unreadable chunk does not keep the others from being converted.
  void write_stripe(const std::vector<Result<ExtentList>>& results) {
    ExtentList extents;
    for (size_t index = 0; index < results.size(); ++index) {
      if (const Result<ExtentList>& result = results[index]) {
        extents.insert(extents.end(), result->begin(), result->end());
      } else {
        unread_.insert(unread_.end(), chunks_[index].begin(), chunks_[index].end());
      }
    }
    if (extents.empty() || extents.size() > stripe::kMaxStripeExtentCount) {
      return callback_(sources_);
    }
    writer_.write_stripe(file_.group, file_.inode, std::move(extents),
                         [this, self = shared_from_this()](Result<stripe::WrittenStripe> written) {
                           if (!written) return callback_(sources_);
                           written_ = *std::move(written);
                           context_.store.load_index(
                               [self] { std::ignore = self->query_mutation(); },
                               [self] { self->commit_references(); });
                         });
  }

  // Returns the references for the bytes that have not changed since they were read.
  [[nodiscard]] Mutation query_mutation() const {
    Mutation mutation{.group = file_.group, .inode = file_.inode};
    for (const ChunkSources sources : chunks_) {
      if (mutation.extents.size() >= kMaxCommittedExtentCount) break;
      const ChunkId chunk = get_chunk(sources);
      context_.store.prefetch_chunk(chunk, get_bounds(sources));
      for (const WrittenRange& current : context_.store.list_written_ranges(
               chunk, get_bounds(sources), kMaxCommittedExtentCount)) {
        auto source = std::ranges::partition_point(sources, [&](const SourceExtent& other) {
          return other.range.end <= current.range.begin;
        });
        for (; source != sources.end() && source->range.begin < current.range.end; ++source) {
          if (source->version != current.version && SEAMFS_RULE("S6.version")) continue;
          add_references(source->range.intersect(current.range), current, mutation);
        }
      }
    }
    return mutation;
  }

  void add_references(ByteRange range, const WrittenRange& current, Mutation& mutation) const {
    const ExtentList& references = written_.references;
    auto reference = std::ranges::partition_point(
        references, [&](const Extent& other) { return other.get_range().end <= range.begin; });
    for (; reference != references.end() && reference->offset < range.end; ++reference) {
      mutation.extents.push_back(reference->crop(range));
      mutation.writers.push_back(current.writer);
      mutation.versions.push_back(current.version);
    }
  }

  void commit_references() {
    Mutation mutation = query_mutation();
    const uint64_t byte_count = count_bytes(mutation.extents);
    check_extent_order(file_.inode, kWholeFile, mutation.extents);
    if (byte_count < count_bytes(written_.references)) {
      SEAMFS_COVER("collection.converted_bytes_changed");
    }
    if (byte_count == 0) return callback_(unread_);
    if (!writer_.has_current_session(mutation.extents.front().reference.stripe)) {
      return callback_(sources_);
    }
    mutation.chunk_index = get_chunk_index(mutation.extents.front().offset);
    const Status submitted = context_.submit_conversion(
        std::move(mutation), written_.revision,
        [this, self = shared_from_this(), byte_count](const Status& status) {
          if (!status) return callback_(sources_);
          SEAMFS_COVER("collection.inline_bytes_converted");
          wire::TargetStatistics& counters = context_.counters;
          counters.set_rewritten_stripe_bytes_total(counters.rewritten_stripe_bytes_total() +
                                                    byte_count);
          callback_(unread_);
        });
    if (!submitted) callback_(sources_);
  }

  const FragmentContext& context_;
  stripe::StripeReader& reader_;
  GroupStripeWriter& writer_;
  const GroupFile file_;
  const SourceExtents sources_;
  const std::function<void(const SourceExtents&)> callback_;
  std::vector<ChunkSources> chunks_;
  SourceExtents unread_;
  stripe::WrittenStripe written_;
};

}  // namespace

void start_conversion(const FragmentContext& context, stripe::StripeReader& reader,
                      GroupStripeWriter& writer, GroupFile file, SourceExtents sources,
                      std::function<void(const SourceExtents&)> callback) {
  std::make_shared<Conversion>(context, reader, writer, file, std::move(sources),
                               std::move(callback))
      ->read_sources();
}

}  // namespace seamfs::fragments
