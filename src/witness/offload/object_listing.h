#pragma once

#include "object_store/object_key.h"
#include "object_store/object_store.h"
#include "walwitness/lifetime.h"

namespace walwitness {

/// Returns the objects of log whose keys start with `prefix`, from all pages. Stops without a
/// result once `caller` has ended.
void list_log_objects(ObjectStore& store, EventLoop& loop, std::string prefix,
                      const Lifetime& caller, Callback<std::vector<ObjectId>> on_done);

}  // namespace walwitness
