#include "postgres/replication_command.h"

#include <algorithm>

#include "base/check.h"

namespace walwitness::postgres {
namespace {

using Kind = ReplicationCommand::Kind;

constexpr size_t kMaxIdentifierBytes = 63;

class Tokenizer {
 public:
  explicit Tokenizer(std::string_view text) : rest_(text) { take_token(); }

  /// Returns an empty string at the end.
  std::string_view take_token() {
    constexpr std::string_view kSpaces = " \t\r\n\f";
    rest_.remove_prefix(std::min(rest_.find_first_not_of(kSpaces), rest_.size()));
    const size_t size = std::max<size_t>(rest_.find_first_of(" \t\r\n\f(),;"), 1);
    const std::string_view next = rest_.substr(0, size);
    rest_.remove_prefix(next.size());
    return std::exchange(token_, next);
  }
  /// Consumes the next token if it equals `expected`.
  bool accept_token(std::string_view expected) {
    if (token_ != expected) return false;
    take_token();
    return true;
  }
  tl::unexpected<Error> make_syntax_error() const {
    return make_error(ErrorCode::kInvalidArgument, "syntax error at '{}'",
                      token_.substr(0, kMaxIdentifierBytes));
  }

 private:
  std::string_view rest_;
  std::string_view token_;
};

Result<std::string> parse_identifier(std::string_view token) {
  const bool is_quoted = token.size() > 1 && token.starts_with('"') && token.ends_with('"');
  std::string name(is_quoted ? token.substr(1, token.size() - 2) : token);
  for (char& character : name) {
    if (!is_quoted && character >= 'A' && character <= 'Z') character += 'a' - 'A';
  }
  if (!name.empty() && name.size() <= kMaxIdentifierBytes &&
      name.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_") == std::string::npos) {
    return name;
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "name '{}' must have 1 to {} characters of [a-z0-9_]",
                    token.substr(0, 2 * kMaxIdentifierBytes), kMaxIdentifierBytes);
}

tl::unexpected<Error> make_logical_error() {
  return make_error(ErrorCode::kUnsupportedVersion,
                    "a witness has no logical replication; connect to a database node");
}

Status parse_create_slot(Tokenizer& tokens, ReplicationCommand& command) {
  command.is_temporary = tokens.accept_token("TEMPORARY");
  if (tokens.accept_token("LOGICAL")) return make_logical_error();
  if (!tokens.accept_token("PHYSICAL")) return tokens.make_syntax_error();
  const bool has_option_list = tokens.accept_token("(");
  if (!tokens.accept_token("RESERVE_WAL") && has_option_list) return tokens.make_syntax_error();
  if (has_option_list && !tokens.accept_token(")")) return tokens.make_syntax_error();
  return {};
}

Status parse_start_replication(Tokenizer& tokens, ReplicationCommand& command) {
  if (tokens.accept_token("SLOT")) {
    ASSIGN_OR_RETURN(command.name, parse_identifier(tokens.take_token()));
  }
  if (tokens.accept_token("LOGICAL")) return make_logical_error();
  tokens.accept_token("PHYSICAL");
  ASSIGN_OR_RETURN(command.start_lsn, parse_lsn(tokens.take_token()));
  if (tokens.accept_token("TIMELINE")) {
    ASSIGN_OR_RETURN(command.timeline, parse_timeline_id(tokens.take_token()));
  }
  return {};
}

Result<Kind> parse_keyword(std::string_view keyword) {
  constexpr std::pair<std::string_view, Kind> kKeywords[] = {
      {"", Kind::kEmpty},
      {";", Kind::kEmpty},
      {"IDENTIFY_SYSTEM", Kind::kIdentifySystem},
      {"SHOW", Kind::kShow},
      {"TIMELINE_HISTORY", Kind::kTimelineHistory},
      {"CREATE_REPLICATION_SLOT", Kind::kCreateSlot},
      {"READ_REPLICATION_SLOT", Kind::kReadSlot},
      {"DROP_REPLICATION_SLOT", Kind::kDropSlot},
      {"START_REPLICATION", Kind::kStartReplication}};
  for (const auto& [name, kind] : kKeywords) {
    if (keyword == name) return kind;
  }
  if (keyword == "BASE_BACKUP" || keyword == "UPLOAD_MANIFEST") {
    return make_error(ErrorCode::kUnsupportedVersion,
                      "a witness has no data files; take the base backup from a database node");
  }
  return make_error(ErrorCode::kUnsupportedVersion,
                    "a witness runs only physical replication commands, not '{}'",
                    keyword.substr(0, kMaxIdentifierBytes));
}

Status parse_arguments(Tokenizer& tokens, ReplicationCommand& command) {
  if (command.kind == Kind::kEmpty || command.kind == Kind::kIdentifySystem) return {};
  if (command.kind == Kind::kStartReplication) return parse_start_replication(tokens, command);
  if (command.kind == Kind::kTimelineHistory) {
    ASSIGN_OR_RETURN(command.timeline, parse_timeline_id(tokens.take_token()));
    return {};
  }
  ASSIGN_OR_RETURN(command.name, parse_identifier(tokens.take_token()));
  if (command.kind == Kind::kDropSlot) tokens.accept_token("WAIT");
  return command.kind == Kind::kCreateSlot ? parse_create_slot(tokens, command) : Status();
}

}  // namespace

Result<ReplicationCommand> parse_replication_command(std::string_view text) {
  Tokenizer tokens(text);
  ReplicationCommand command;
  ASSIGN_OR_RETURN(command.kind, parse_keyword(tokens.take_token()));
  if (Status status = parse_arguments(tokens, command); !status) {
    if (status.error().code == ErrorCode::kProtocolError) {
      status.error().code = ErrorCode::kInvalidArgument;
    }
    return make_error(status.error());
  }
  tokens.accept_token(";");
  if (!tokens.accept_token("")) return tokens.make_syntax_error();
  return command;
}

}  // namespace walwitness::postgres
