#include "postgres_control/node/conninfo.h"

#include <fmt/format.h>
#include <libpq-fe.h>

#include <algorithm>
#include <charconv>
#include <memory>

namespace walwitness::postgres {
namespace {

constexpr std::string_view kWhitespace = " \t\n\v\f\r";
/// In order of strictness.
constexpr std::string_view kSslModes[] = {"disable", "allow",     "prefer",
                                          "require", "verify-ca", "verify-full"};
/// These select the former server, or are credentials of the former user. `sslnegotiation` only
/// saves a round trip, and a witness does not support it.
constexpr const char* kReplacedKeywords[] = {"hostaddr",         "password",
                                             "scram_client_key", "scram_server_key",
                                             "sslnegotiation",   "target_session_attrs"};

std::string_view take_until(std::string_view& text, std::string_view delimiters) {
  const std::string_view taken = text.substr(0, text.find_first_of(delimiters));
  text.remove_prefix(taken.size());
  return taken;
}

void skip_whitespace(std::string_view& text) {
  text.remove_prefix(std::min(text.find_first_not_of(kWhitespace), text.size()));
}

bool skip_character(std::string_view& text, char character) {
  if (!text.starts_with(character)) return false;
  text.remove_prefix(1);
  return true;
}

/// Translates the two aliases of `sslmode`, as libpq does.
void set_parameter(ConnectionParameters& parameters, const std::string& keyword,
                   std::string value) {
  if (keyword == "requiressl" || keyword == "ssl") {
    parameters["sslmode"] = value.starts_with('1') || value == "true" ? "require" : "prefer";
  } else {
    parameters[keyword] = std::move(value);
  }
}

ConnectionParameters parse_keywords(std::string_view text) {
  ConnectionParameters parameters;
  for (skip_whitespace(text); !text.empty(); skip_whitespace(text)) {
    const std::string keyword(take_until(text, fmt::format("{}=", kWhitespace)));
    skip_whitespace(text);
    if (!skip_character(text, '=')) return {};
    skip_whitespace(text);
    const bool is_quoted = skip_character(text, '\'');
    const std::string_view delimiters = is_quoted ? "'" : kWhitespace;
    std::string value;
    while (!text.empty() && delimiters.find(text.front()) == delimiters.npos) {
      if (skip_character(text, '\\') && text.empty()) break;
      value += text.front();
      text.remove_prefix(1);
    }
    if (is_quoted && !skip_character(text, '\'')) return {};
    set_parameter(parameters, keyword, std::move(value));
  }
  return parameters;
}

std::string decode_percent(std::string_view text) {
  std::string decoded(take_until(text, "%"));
  while (skip_character(text, '%')) {
    const std::string_view digits = text.substr(0, 2);
    unsigned char code = 0;
    std::from_chars(digits.begin(), digits.end(), code, 16);
    text.remove_prefix(digits.size());
    decoded += static_cast<char>(code);
    decoded += take_until(text, "%");
  }
  return decoded;
}

ConnectionParameters parse_uri(std::string_view text) {
  // A password can contain '?'.
  const size_t login_end = text.find_first_of("@/", text.find("//") + 2);
  const bool has_login = login_end != text.npos && text[login_end] == '@';
  const std::string base(text.substr(0, text.find('?', has_login ? login_end : 0)));
  const std::unique_ptr<PQconninfoOption, decltype(&PQconninfoFree)> options(
      PQconninfoParse(base.c_str(), nullptr), PQconninfoFree);
  if (!options) return {};
  ConnectionParameters parameters;
  for (const PQconninfoOption* option = options.get(); option->keyword; ++option) {
    if (option->val != nullptr) parameters[option->keyword] = option->val;
  }
  text.remove_prefix(base.size());
  for (skip_character(text, '?'); !text.empty(); skip_character(text, '&')) {
    const std::string keyword = decode_percent(take_until(text, "=&"));
    if (!skip_character(text, '=')) return {};
    set_parameter(parameters, keyword, decode_percent(take_until(text, "&")));
  }
  return parameters;
}

}  // namespace

std::string quote_text(std::string_view text, char quote_escape) {
  std::string quoted = "'";
  for (const char character : text) {
    if (character == '\'') quoted += quote_escape;
    if (character == '\\') quoted += '\\';
    quoted += character;
  }
  return quoted + "'";
}

std::string format_conninfo(const ConnectionParameters& parameters) {
  std::string text;
  for (const auto& [keyword, value] : parameters) {
    const bool is_plain = !value.empty() && value.find_first_of(" \t\n\v\f\r'\\") == value.npos;
    text += fmt::format("{}{}={}", text.empty() ? "" : " ", keyword,
                        is_plain ? value : quote_text(value, '\\'));
  }
  return text;
}

ConnectionParameters parse_conninfo(const std::string& text) {
  const bool is_uri = text.starts_with("postgresql://") || text.starts_with("postgres://");
  return is_uri ? parse_uri(text) : parse_keywords(text);
}

std::string get_ssl_mode(const ConnectionParameters& parameters) {
  // Without the keyword, libpq's default, PGSSLMODE or the service file applies.
  return parameters.contains("sslmode") ? parameters.at("sslmode") : "prefer";
}

bool is_stricter_ssl_mode(std::string_view mode, std::string_view other_mode) {
  return std::ranges::find(kSslModes, mode) > std::ranges::find(kSslModes, other_mode);
}

ConnectionParameters replace_login(ConnectionParameters current,
                                   const ConnectionParameters& login) {
  for (const char* keyword : kReplacedKeywords) current.erase(keyword);
  // Otherwise an address in the service file would override `host`.
  if (current.contains("service")) current["hostaddr"] = "";
  const std::string current_mode = get_ssl_mode(current);
  for (const auto& [keyword, value] : login) {
    if (keyword != "sslmode" || is_stricter_ssl_mode(value, current_mode)) current[keyword] = value;
  }
  return current;
}

}  // namespace walwitness::postgres
