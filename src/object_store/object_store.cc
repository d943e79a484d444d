#include "object_store/object_store.h"

namespace walwitness {

Status validate_object_key(std::string_view key) {
  constexpr std::string_view kKeyCharacters =
      "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789._-/";
  constexpr size_t kNone = std::string_view::npos;
  const std::string path = fmt::format("/{}/", key);
  if (key.size() <= kMaxObjectKeyBytes && key.find_first_not_of(kKeyCharacters) == kNone &&
      path.find("//") == kNone && path.find("/.") == kNone) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "'{}' must have 1 to {} characters of [A-Za-z0-9._-/], and no segment that is "
                    "empty or starts with '.'",
                    key, kMaxObjectKeyBytes);
}

}  // namespace walwitness
