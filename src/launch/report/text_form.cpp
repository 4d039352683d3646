// A report for a terminal.

#include <algorithm>
#include <boost/algorithm/string.hpp>

#include "base/format.hpp"
#include "launch/report/tables.hpp"
#include "launch/watch/printable.hpp"

namespace tidelock::launch {
namespace {

std::size_t width_of(const std::string& utf8) {
  return std::ranges::count_if(utf8, [](char byte) { return (byte & 0xc0) != 0x80; });
}

std::string lay_out(ReportTable table) {
  constexpr std::size_t kWidestAligned = 40;
  if (table.rows.empty()) return table.title + ": none\n";
  for (std::string& column : table.columns) boost::to_upper(column);
  table.rows.insert(table.rows.begin(), table.columns);
  std::vector<std::size_t> widths(table.columns.size());
  for (Strings& row : table.rows) {
    for (std::size_t i = 0; i < row.size(); ++i) {
      row[i] = printable(row[i]);
      widths[i] = std::max(widths[i], std::min(width_of(row[i]), kWidestAligned));
    }
  }
  std::string text = table.title + ":\n";
  for (const Strings& row : table.rows) {
    for (std::size_t i = 0; i < row.size(); ++i)
      text += formatted("  {:<{}}", row[i], i + 1 < row.size() ? widths[i] : 1);
    text += '\n';
  }
  return text;
}

}  // namespace

std::string report_as_text(const Report& report) {
  std::string text;
  for (const std::string& line : summary_of(report)) text += printable(line) + '\n';
  for (ReportTable& table : tables_of(report)) {
    if (!text.empty()) text += '\n';
    text += lay_out(std::move(table));
  }
  return text;
}

}  // namespace tidelock::launch
