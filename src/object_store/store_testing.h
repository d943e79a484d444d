#pragma once

#include "io/loop_testing.h"
#include "object_store/open_store.h"

namespace walwitness {

inline std::string join_parts(const std::vector<Bytes>& parts) {
  std::string text;
  for (const Bytes& part : parts) text += part.view();
  return text;
}

/// Returns the message of a failed result.
template <typename T>
std::string get_error_message(const Result<T>& result) {
  return result ? "no error" : result.error().message;
}

/// Makes one request at a time on a real loop.
struct SynchronousClient {
  void open_store(const ObjectStoreOptions& options) {
    store = get_value(open_object_store(options));
  }
  Status put_object(const std::string& key, const std::string& content,
                    PutMode mode = PutMode::kReplace) {
    return wait_for_result<void>(*loop, [&](const auto& on_done) {
      store->put_object(*loop, key, {Bytes(content)}, mode, on_done);
    });
  }
  Result<std::string> get_object(const std::string& key) {
    ASSIGN_OR_RETURN(const Bytes object, wait_for_result<Bytes>(*loop, [&](const auto& on_done) {
                       store->get_object(*loop, key, on_done);
                     }));
    return std::string(object.view());
  }
  Result<ObjectPage> list_objects(const std::string& prefix, const std::string& token = {}) {
    return wait_for_result<ObjectPage>(
        *loop, [&](const auto& on_done) { store->list_objects(*loop, prefix, token, on_done); });
  }
  Status remove_object(const std::string& key) {
    return wait_for_result<void>(
        *loop, [&](const auto& on_done) { store->remove_object(*loop, key, on_done); });
  }

  const std::unique_ptr<SystemLoop> loop = get_value(create_system_loop());
  std::unique_ptr<ThreadedStore> store;
};

}  // namespace walwitness
