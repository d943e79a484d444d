#include "witness/offload/object_listing.h"

namespace walwitness {
namespace {

struct Listing {
  ObjectStore& store;
  EventLoop& loop;
  std::string prefix;
  std::weak_ptr<void> caller_token;
  Callback<std::vector<ObjectId>> on_done;
  std::vector<ObjectId> objects;
};

void request_page(const std::shared_ptr<Listing>& listing, std::string continuation_token) {
  const auto on_page = [listing](Result<ObjectPage> page) {
    if (listing->caller_token.expired()) return;
    if (!page) return listing->on_done(make_error(page.error()));
    for (const ListedObject& object : page->objects) {
      if (auto id = parse_object_key(object.key)) listing->objects.push_back(std::move(*id));
    }
    if (page->continuation_token.empty()) return listing->on_done(std::move(listing->objects));
    request_page(listing, std::move(page->continuation_token));
  };
  listing->store.list_objects(listing->loop, listing->prefix, std::move(continuation_token),
                              on_page);
}

}  // namespace

void list_log_objects(ObjectStore& store, EventLoop& loop, std::string prefix,
                      const Lifetime& caller, Callback<std::vector<ObjectId>> on_done) {
  request_page(std::make_shared<Listing>(
                   Listing{store, loop, std::move(prefix), caller.get_token(), std::move(on_done)}),
               {});
}

}  // namespace walwitness
