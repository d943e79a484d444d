#pragma once

#include <string>
#include <vector>

#include "walwitness/result.h"

namespace walwitness::s3 {

struct XmlElement {
  std::string name;
  std::string text;
  std::vector<XmlElement> children;

  /// Returns the first element below this one that has the name, in document order, or nullptr.
  const XmlElement* find_descendant(std::string_view descendant_name) const;
  /// Returns the text of find_descendant, or an empty string.
  std::string get_text(std::string_view descendant_name) const;
};

/// Returns the root, without attributes. Fails with kProtocolError, also for a document type
/// declaration, or for more elements or levels than any response of S3 has.
Result<XmlElement> parse_xml(std::string_view text);

}  // namespace walwitness::s3
