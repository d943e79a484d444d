#pragma once

#include <map>
#include <string>
#include <string_view>

/// libpq's connection strings.
namespace walwitness::postgres {

using ConnectionParameters = std::map<std::string, std::string>;

/// Puts `text` in single quotes, with `quote_escape` before a quote and each backslash doubled.
std::string quote_text(std::string_view text, char quote_escape);

std::string format_conninfo(const ConnectionParameters& parameters);
/// Accepts both the keyword format and a URI. Unlike PQconninfoParse, it accepts any keyword,
/// because a node can have a newer libpq. Returns no parameters for malformed text.
ConnectionParameters parse_conninfo(const std::string& text);

std::string get_ssl_mode(const ConnectionParameters& parameters);
bool is_stricter_ssl_mode(std::string_view mode, std::string_view other_mode);

/// Returns `current` with the server and the login of `login`. Every other parameter is kept, and
/// `sslmode` is the stricter of the two.
ConnectionParameters replace_login(ConnectionParameters current, const ConnectionParameters& login);

}  // namespace walwitness::postgres
