#include "shared/stripe/degraded_read.h"

#include <algorithm>
#include <bitset>
#include <numeric>

#include "shared/common/test_hooks.h"
#include "shared/protocol/conversions.h"

namespace seamfs::stripe {
namespace {

// Owned by the callbacks of its unanswered requests.
class Reconstruction : public std::enable_shared_from_this<Reconstruction> {
 public:
  Reconstruction(Runtime& runtime, FragmentClient& client, uint64_t epoch, const DegradedRead& read,
                 Callback<Buffer> callback)
      : client_(client),
        epoch_(epoch),
        read_(read),
        callback_(std::move(callback)),
        timer_(runtime) {}

  void locate_fragments(const wire::StripeSet& set) {
    for (const auto& [target, shape] : read_.known_sources) sources_.push_back({target, shape});
    if (!sources_.empty()) return end_phase();
    SEAMFS_CHECK(!set.members().empty(), "set={}", set.id());
    for (const auto& member : set.members()) {
      send_get(member.target(), {}, [this, target = member.target()](Result<FragmentReply> reply) {
        std::erase(read_.silent_targets, target);
        if (!reply) return;
        const auto shape = decode_shape(reply->response->shape());
        if (shape && read_.fragment_index < shape->get_width() &&
            (sources_.empty() || shape->data_count == get_data_count())) {
          sources_.push_back({target, *shape});
        }
      });
    }
    timer_.start(read_.late_time, [this] { end_phase(); });
  }

 private:
  enum class Phase { kLocating, kReadingFewest, kReadingAll };
  struct Source {
    enum class State { kLocated, kRequested, kReceived, kFailed };

    TargetId target = 0;
    FragmentShape shape;
    State state = State::kLocated;
    ExtentList extents;
  };
  using IndexSet = std::bitset<kMaxDataCount + kMaxParityCount>;

  [[nodiscard]] uint32_t get_data_count() const { return sources_.front().shape.data_count; }

  void send_get(TargetId target, ByteRange range, Callback<FragmentReply> handle_reply) {
    wire::FragmentRequest request = make_fragment_request(read_.address, epoch_);
    encode_range(range, request.mutable_get()->mutable_range());
    ++unanswered_count_;
    auto callback = [self = shared_from_this(), target,
                     handle_reply = std::move(handle_reply)](Result<FragmentReply> reply) mutable {
      if (!self->callback_) return;
      --self->unanswered_count_;
      self->has_absent_member_ |= !reply && reply.error().code != ENOENT &&
                                  reply.error().code != EBADMSG &&
                                  std::ranges::count(self->read_.out_targets, target) == 0;
      handle_reply(std::move(reply));
      if (self->callback_) self->advance_read();
    };
    if (read_.cache == nullptr)
      return client_.submit(target, std::move(request), std::move(callback));
    read_.cache->submit_get(target, std::move(request), std::move(callback));
  }

  void end_phase() {
    phase_ = phase_ == Phase::kLocating ? Phase::kReadingFewest : Phase::kReadingAll;
    timer_.cancel();
    if (phase_ == Phase::kReadingFewest) timer_.start(read_.late_time, [this] { end_phase(); });
    advance_read();
  }

  void advance_read() {
    if (phase_ != Phase::kLocating) request_sources();
    if (unanswered_count_ > (phase_ == Phase::kLocating ? read_.silent_targets.size() : 0)) return;
    if (phase_ != Phase::kReadingAll) return end_phase();
    finish_read(make_error(has_absent_member_ ? EHOSTUNREACH : ENOENT,
                           "too few intact fragments: inode={} set={} stripe={} located_count={}",
                           read_.address.inode, read_.address.set, read_.address.stripe,
                           sources_.size()));
  }

  void request_sources() {
    std::vector<size_t> selected;
    IndexSet indexes;
    // Data comes before parity, because the application often reads it anyway.
    std::vector<size_t> order(sources_.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::stable_sort(order, {}, [this](size_t index) {
      return std::pair(
          sources_[index].state == Source::State::kLocated,
          read_.known_sources.empty() && sources_[index].shape.index >= get_data_count());
    });
    for (const size_t index : order) {
      const Source& source = sources_[index];
      if (phase_ == Phase::kReadingAll) {
        selected.push_back(index);
      } else if (source.state == Source::State::kFailed || source.target == read_.avoided_target) {
        continue;
      } else if (source.shape.index == read_.fragment_index) {
        selected = {index};
        break;
      } else if (selected.size() < get_data_count() && !indexes[source.shape.index]) {
        indexes.set(source.shape.index);
        selected.push_back(index);
      }
    }
    for (const size_t index : selected) {
      if (sources_[index].state != Source::State::kLocated) continue;
      sources_[index].state = Source::State::kRequested;
      send_get(sources_[index].target, read_.range, [this, index](Result<FragmentReply> reply) {
        handle_bytes(sources_[index], std::move(reply));
      });
    }
  }

  void handle_bytes(Source& source, Result<FragmentReply> reply) {
    source.state = Source::State::kFailed;
    // Repair may have given the member another fragment since it was located.
    if (!reply || reply->response->shape().index() != source.shape.index) return;
    // A fragment may end before the range does.
    const uint64_t byte_count = count_bytes(reply->extents);
    if (!is_range_covered({read_.range.begin, read_.range.begin + byte_count}, reply->extents))
      return;
    if (source.shape.index == read_.fragment_index) {
      if (byte_count == read_.range.size()) accept_if_valid(concatenate_extents(reply->extents));
      return;
    }
    source.state = Source::State::kReceived;
    source.extents = std::move(reply->extents);
    // A fragment with a valid checksum can still be wrong, if its writer computed wrong parity.
    if (decode_without(nullptr) != DecodeResult::kMismatch) return;
    for (const Source& omitted : sources_) {
      if (decode_without(&omitted) == DecodeResult::kFinished) return;
    }
  }

  enum class DecodeResult { kTooFewSources, kMismatch, kFinished };

  DecodeResult decode_without(const Source* omitted) {
    std::vector<const Source*> selected;
    std::vector<uint32_t> indexes;
    for (const Source& source : sources_) {
      if (source.state == Source::State::kReceived && &source != omitted &&
          indexes.size() < get_data_count() &&
          std::ranges::count(indexes, source.shape.index) == 0) {
        selected.push_back(&source);
        indexes.push_back(source.shape.index);
      }
    }
    if (indexes.size() < get_data_count()) return DecodeResult::kTooFewSources;
    SEAMFS_COVER("stripe.decoded");
    std::vector<ExtentList> inputs;
    inputs.reserve(selected.size());
    for (const Source* source : selected) inputs.push_back(source->extents);
    if (!read_.data_checksums.empty()) {
      if (read_.data_checksums.size() != indexes.size()) return DecodeResult::kMismatch;
      auto data = decode_verified_data(inputs, indexes);
      if (!data) return DecodeResult::kMismatch;
      inputs = std::move(*data);
      std::iota(indexes.begin(), indexes.end(), 0);
    }
    return accept_if_valid(reconstruct_range(inputs, indexes, read_.fragment_index, read_.range))
               ? DecodeResult::kFinished
               : DecodeResult::kMismatch;
  }

  // Returns all data fragments, unless one of them does not match `data_checksums`.
  [[nodiscard]] std::optional<std::vector<ExtentList>> decode_verified_data(
      std::span<const ExtentList> inputs, std::span<const uint32_t> indexes) const {
    std::vector<ExtentList> data;
    for (const RangeChecksums& checksums : read_.data_checksums) {
      const uint64_t byte_count = checksums.empty() ? 0 : checksums.back().first.end;
      const Buffer bytes = reconstruct_range(inputs, indexes, data.size(), read_.range);
      if (!verify_checksums(bytes, 0, checksums) && SEAMFS_RULE("S4.decoded_source"))
        return std::nullopt;
      data.push_back({{0, bytes.slice(0, byte_count)}});
    }
    return data;
  }

  bool accept_if_valid(Buffer bytes) {
    if (!verify_checksums(bytes, read_.range.begin, read_.checksums) && SEAMFS_RULE("S3.decoded"))
      return false;
    finish_read(std::move(bytes));
    return true;
  }

  void finish_read(Result<Buffer> result) {
    timer_.cancel();
    std::exchange(callback_, nullptr)(std::move(result));
  }

  FragmentClient& client_;
  const uint64_t epoch_;
  DegradedRead read_;
  Callback<Buffer> callback_;  // Null once the read has finished.
  Phase phase_ = Phase::kLocating;
  std::vector<Source> sources_;  // In the order of their answers, so the fastest come first.
  size_t unanswered_count_ = 0;
  bool has_absent_member_ = false;
  Timer timer_;
};

}  // namespace

bool verify_checksums(const Buffer& bytes, uint64_t position, const RangeChecksums& checksums) {
  return std::ranges::all_of(checksums, [&](const std::pair<ByteRange, uint32_t>& entry) {
    const auto& [range, checksum] = entry;
    return compute_crc32c(bytes.get_bytes().subspan(range.begin - position, range.size())) ==
           checksum;
  });
}

void start_degraded_read(Runtime& runtime, FragmentClient& client, const wire::StripeSet& set,
                         const DegradedRead& read, Callback<Buffer> callback) {
  std::make_shared<Reconstruction>(runtime, client, set.epoch(), read, std::move(callback))
      ->locate_fragments(set);
}

}  // namespace seamfs::stripe
