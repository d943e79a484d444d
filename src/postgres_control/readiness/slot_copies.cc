#include "postgres_control/readiness/slot_copies.h"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "postgres/naming.h"

namespace walwitness::postgres {
namespace {

/// An invalidated slot has catalog_xmin 0. make_lost_slot_query reports a failover slot instead.
constexpr std::string_view kSlotListQuery = R"(
SELECT string_agg(concat_ws(' ', slot_name, CASE WHEN is_lost THEN '0' ELSE catalog_xmin END,
    confirmed_flush_lsn - '0/0'), ' ')
FROM pg_catalog.pg_replication_slots AS slot, to_jsonb(slot) AS fields,
  LATERAL (SELECT wal_status = 'lost' OR fields @> '{"conflicting": true}' OR catalog_xmin IS NULL)
    AS state(is_lost)
WHERE slot_type = 'logical' AND NOT temporary AND confirmed_flush_lsn IS NOT NULL
  AND NOT (is_lost AND fields @> '{"failover": true}'))";

// The end of the log is read last. A vacuum of a catalog can have chosen its horizon before the
// feedback slot had a value.
constexpr std::string_view kOriginalSlotFormat = R"(
WITH slots(retained_xmin, list) AS MATERIALIZED (SELECT (
    SELECT catalog_xmin FROM pg_replication_slots WHERE slot_name = '{}'
      AND NOT EXISTS (SELECT FROM pg_stat_progress_vacuum WHERE relid < 16384)), ({}))
SELECT concat_ws(' ', coalesce(retained_xmin, '0'), pg_current_wal_insert_lsn() - '0/0', list)
FROM slots WHERE NOT pg_is_in_recovery())";

struct SlotPosition {
  uint32_t catalog_xmin = 0;
  uint64_t confirmed_lsn = 0;
};
using Slots = std::map<std::string, SlotPosition>;

/// The primary's answer, and the value of kSlotCopiesSetting.
struct SlotList {
  /// In the answer, the catalog_xmin of the feedback slot or 0. In the setting, the timeline.
  uint32_t number = 0;
  /// The end of the primary's log when its slots had these positions.
  uint64_t end_lsn = 0;
  Slots slots;
};

Slots parse_slots(std::istream&& words) {
  Slots slots;
  SlotPosition position;
  for (std::string name; words >> name >> position.catalog_xmin >> position.confirmed_lsn;) {
    slots[name] = position;
  }
  return slots;
}

SlotList parse_slot_list(const std::string& text) {
  std::istringstream words(text);
  SlotList list;
  words >> list.number >> list.end_lsn;
  list.slots = parse_slots(std::move(words));
  return list;
}

std::string format_slot_list(const SlotList& list) {
  std::string text = fmt::format("{} {}", list.number, list.end_lsn);
  for (const auto& [name, position] : list.slots) {
    text += fmt::format(" {} {} {}", name, position.catalog_xmin, position.confirmed_lsn);
  }
  return text;
}

bool has_reached_id(uint32_t transaction_id, uint32_t target_id) {
  return static_cast<int32_t>(transaction_id - target_id) >= 0;
}

void add_problem(SlotCopyFindings& findings, const Slots& slots, std::string_view problem) {
  if (slots.empty()) return;
  const std::string others = slots.size() > 1 ? fmt::format(" and {} more", slots.size() - 1) : "";
  findings.problems.push_back(
      fmt::format("its copy of the logical slot {}{} {}", slots.begin()->first, others, problem));
}

}  // namespace

std::string get_slot_copy_query() {
  return fmt::format(R"(SELECT 'logical_slots', ({})
UNION ALL (SELECT 'slot_copy_record', setting FROM pg_catalog.pg_file_settings WHERE name = '{}'
    AND EXISTS (SELECT FROM pg_catalog.pg_replication_slots WHERE slot_type = 'logical')
  ORDER BY seqno DESC LIMIT 1))",
                     kSlotListQuery, kSlotCopiesSetting);
}

std::string get_original_slot_query() {
  return fmt::format(kOriginalSlotFormat, kFeedbackSlotName, kSlotListQuery);
}

SlotCopyFindings check_slot_copies(NodeSettings settings, Lsn replay_lsn,
                                   const std::string& originals, uint32_t timeline) {
  SlotCopyFindings findings;
  const auto is_invalid = [](const auto& slot) { return slot.second.catalog_xmin == 0; };
  SlotList primary = parse_slot_list(originals);
  std::erase_if(primary.slots, is_invalid);
  Slots copies, invalid_copies;
  for (const auto& slot : parse_slots(std::istringstream(settings["logical_slots"]))) {
    // Any other slot belongs to a consumer of the standby.
    if (!originals.empty() && !primary.slots.contains(slot.first)) continue;
    (is_invalid(slot) ? invalid_copies : copies).insert(slot);
  }
  add_problem(findings, invalid_copies, "is invalidated; copy it again, or drop it");
  if (timeline == 0 || copies.empty()) return findings;

  SlotList record = parse_slot_list(settings["slot_copy_record"]);
  bool is_retained = record.number == timeline;
  if (!is_retained && originals.empty()) {
    add_problem(findings, copies, "is not verified since the last promotion; that needs a primary");
    return findings;
  }
  if (!is_retained) {
    record = {timeline, primary.end_lsn, primary.slots};
    is_retained = primary.number != 0 && std::ranges::all_of(copies, [&](const auto& copy) {
                    return has_reached_id(copy.second.catalog_xmin, primary.number);
                  });
  }
  // Since PostgreSQL 16, replay invalidates a slot whose catalog_xmin a removal passes. On 15, the
  // copy needs no row that its original did not need at the same position.
  const bool has_invalidation = settings["server_version_num"] >= "16";
  std::erase_if(record.slots, [&](const auto& original) {
    const auto copy = copies.find(original.first);
    if (copy == copies.end()) return true;
    if (!has_invalidation) return copy->second.confirmed_lsn >= original.second.confirmed_lsn;
    return has_reached_id(copy->second.catalog_xmin, original.second.catalog_xmin) ||
           (is_retained && replay_lsn >= Lsn{record.end_lsn});
  });
  add_problem(findings, record.slots,
              fmt::format("can need catalog rows that the primary has removed since its promotion; "
                          "set hot_standby_feedback = on, and {}",
                          has_invalidation ? "let it catch up" : "advance the copy"));
  if (is_retained && format_slot_list(record) != settings["slot_copy_record"]) {
    findings.record = format_slot_list(record);
  }
  return findings;
}

}  // namespace walwitness::postgres
