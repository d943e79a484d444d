#pragma once

#include <string>

#include "protocol/frame.h"

namespace walwitness::simulation {

std::string_view get_message_name(MessageType type);

/// Returns the frame's fields as one line. `request_type` selects the type of a response.
std::string describe_frame(const Frame& frame, MessageType request_type);

}  // namespace walwitness::simulation
