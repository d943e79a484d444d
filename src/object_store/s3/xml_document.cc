#include "object_store/s3/xml_document.h"

#include <expat.h>

#include <memory>

namespace walwitness::s3 {
namespace {

constexpr size_t kMaxDepth = 16;
constexpr size_t kMaxElementCount = 100'000;

struct TreeBuilder {
  static void start_element(void* argument, const char* name, const char**) {
    auto& builder = *static_cast<TreeBuilder*>(argument);
    if (builder.open_elements.size() > kMaxDepth || ++builder.element_count > kMaxElementCount) {
      XML_StopParser(builder.parser, /*resumable=*/XML_FALSE);
    }
    builder.open_elements.push_back({name});
  }

  static void end_element(void* argument, const char*) {
    auto& elements = static_cast<TreeBuilder*>(argument)->open_elements;
    elements[elements.size() - 2].children.push_back(std::move(elements.back()));
    elements.pop_back();
  }

  static void add_text(void* argument, const char* text, int size) {
    static_cast<TreeBuilder*>(argument)->open_elements.back().text.append(text, size);
  }

  static void refuse_document_type(void* argument, const char*, const char*, const char*, int) {
    XML_StopParser(static_cast<TreeBuilder*>(argument)->parser, /*resumable=*/XML_FALSE);
  }

  XML_Parser parser;
  /// The first stands for the document.
  std::vector<XmlElement> open_elements{1};
  size_t element_count = 0;
};

}  // namespace

const XmlElement* XmlElement::find_descendant(std::string_view descendant_name) const {
  for (const XmlElement& child : children) {
    if (child.name == descendant_name) return &child;
    if (const XmlElement* element = child.find_descendant(descendant_name)) return element;
  }
  return nullptr;
}

std::string XmlElement::get_text(std::string_view descendant_name) const {
  const XmlElement* element = find_descendant(descendant_name);
  return element != nullptr ? element->text : "";
}

Result<XmlElement> parse_xml(std::string_view text) {
  const std::unique_ptr<XML_ParserStruct, decltype(&XML_ParserFree)> parser(
      XML_ParserCreate(nullptr), XML_ParserFree);
  TreeBuilder builder{parser.get()};
  XML_SetUserData(parser.get(), &builder);
  XML_SetElementHandler(parser.get(), TreeBuilder::start_element, TreeBuilder::end_element);
  XML_SetCharacterDataHandler(parser.get(), TreeBuilder::add_text);
  XML_SetStartDoctypeDeclHandler(parser.get(), TreeBuilder::refuse_document_type);
  if (XML_Parse(parser.get(), text.data(), text.size(), /*isFinal=*/1) != XML_STATUS_OK) {
    return make_error(ErrorCode::kProtocolError, "the response of {} bytes is not valid XML: {}",
                      text.size(), XML_ErrorString(XML_GetErrorCode(parser.get())));
  }
  return std::move(builder.open_elements.front().children.front());
}

}  // namespace walwitness::s3
