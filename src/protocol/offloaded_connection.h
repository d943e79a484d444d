#pragma once

#include <memory>

#include "walwitness/event_loop.h"

namespace walwitness {

/// Returns a connection for use on `loop` whose system calls and encryption run on `io_loop`.
/// `connection` is established and belongs to `loop`; its handlers are cleared. The result cannot
/// be moved, and must be destroyed before either loop is. A close during a pause of reading is
/// reported at once, and discards the unread input.
std::unique_ptr<Connection> offload_connection(EventLoop& loop, EventLoop& io_loop,
                                               std::unique_ptr<Connection> connection);

}  // namespace walwitness
