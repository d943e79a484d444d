#include "tools/checker/history_file.h"

#include "base/checksum.h"
#include "base/codec.h"

namespace walwitness::checker {
namespace {

constexpr std::string_view kMagic = "WWHISTRY";
constexpr uint32_t kVersion = 2;
constexpr size_t kHeaderBytes = kMagic.size() + 2 * sizeof(uint32_t);

static_assert(sizeof(WriteOperation) == 32 && sizeof(ReadOperation) == 48, "the file format");

template <typename T>
concept Plain = std::has_unique_object_representations_v<T>;

/// Applies `archive` to the members of a history, or of a final state, in file order.
template <typename Archive, typename T>
bool visit_members(Archive& archive, T& value) {
  if constexpr (std::is_same_v<std::remove_const_t<T>, FinalState>) {
    return archive(value.node_index) && archive(value.sequence) && archive(value.last_write_id) &&
           archive(value.applied_words) && archive(value.keys);
  } else {
    return archive(value.stream) && archive(value.node_names) && archive(value.writes) &&
           archive(value.reads) && archive(value.promotions) && archive(value.outages) &&
           archive(value.final_states) && archive(value.unix_epoch);
  }
}

/// Unlike Encoder and Decoder, these two handle arrays of any length.
struct OutputArchive {
  std::string output;

  template <typename T>
  bool operator()(const T& value) {
    if constexpr (Plain<T>) {
      output += view_as_bytes(value);
    } else if constexpr (requires { value.size(); }) {
      (*this)(uint64_t{value.size()});
      for (const auto& element : value) (*this)(element);
    } else {
      visit_members(*this, value);
    }
    return true;
  }
};

struct InputArchive {
  std::string_view input;

  template <typename T>
  bool operator()(T& value) {
    if constexpr (Plain<T>) {
      if (input.size() < sizeof value) return false;
      value = load_unaligned<T>(input.data());
      input.remove_prefix(sizeof value);
      return true;
    } else if constexpr (requires { value.size(); }) {
      uint64_t element_count = 0;
      if (!(*this)(element_count)) return false;
      while (value.size() < element_count) {
        value.push_back({});
        if (!(*this)(value.back())) return false;
      }
      return true;
    } else {
      return visit_members(*this, value);
    }
  }
};

}  // namespace

std::string encode_history(const StreamHistory& history) {
  OutputArchive archive{std::string(kHeaderBytes, '\0')};
  archive(history);
  std::string header(kMagic);
  header += view_as_bytes(kVersion);
  header += view_as_bytes(compute_checksum(std::string_view(archive.output).substr(kHeaderBytes)));
  archive.output.replace(0, kHeaderBytes, header);
  return std::move(archive.output);
}

Result<StreamHistory> decode_history(std::string_view content) {
  if (content.size() < kHeaderBytes || !content.starts_with(kMagic)) {
    return make_error(ErrorCode::kCorruption, "not a history file: it must start with {}", kMagic);
  }
  const auto version = load_unaligned<uint32_t>(content.data() + kMagic.size());
  if (version != kVersion) {
    return make_error(ErrorCode::kUnsupportedVersion, "history has version={}, expected {}",
                      version, kVersion);
  }
  const auto checksum = load_unaligned<uint32_t>(content.data() + kMagic.size() + sizeof version);
  InputArchive archive{content.substr(kHeaderBytes)};
  StreamHistory history;
  if (compute_checksum(archive.input) != checksum || !archive(history) || !archive.input.empty()) {
    return make_error(ErrorCode::kCorruption, "history of size={} is truncated or damaged",
                      content.size());
  }
  return history;
}

}  // namespace walwitness::checker
