// A report as one page, which loads nothing and runs no script.
#include "launch/report/page.hpp"

#include <boost/algorithm/string/replace.hpp>

#include "base/format.hpp"
#include "launch/report/tables.hpp"
#include "launch/watch/printable.hpp"

namespace tidelock::launch {
namespace {

constexpr std::size_t kMostRowsUnfolded = 50;

constexpr std::string_view kHead = R"(<!DOCTYPE html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
<style>
:root { color-scheme: light dark; font: 15px/1.45 system-ui, sans-serif }
body { max-width: 1100px; margin: 2em auto; padding: 0 1em; overflow-wrap: anywhere }
h1 { font-size: 1.4em }
h2, summary { font-size: 1.1em; font-weight: 600; margin: 1.2em 0 .4em }
p { margin: .2em 0 }
details, figure { overflow-x: auto; margin: 0 }
table { border-collapse: collapse; width: 100%; font-size: .9em }
th, td { text-align: left; vertical-align: top; padding: .2em 1em .2em 0; white-space: nowrap;
         border-bottom: 1px solid #8884; unicode-bidi: isolate }
td.long { white-space: normal; min-width: 14em }
th:last-child { width: 100% }
svg { min-width: 800px; font-size: 12px }
text { fill: currentColor }
line { stroke: #8885 }
rect, path { fill: var(--colour) }
figcaption span { margin-right: 1.2em; font-size: .85em; white-space: nowrap;
                  border-left: 1em solid var(--colour); padding-left: .4em }
.job { --colour: #8a8f98 } .gap { --colour: #8883 } .done { --colour: #0072b2 }
.running { --colour: #8ecdf0 } .lost { --colour: #d5301a } .own { --colour: #a349a4 }
.moved { --colour: #009e73 } .slow { --colour: #e69f00 } .silent { --colour: #f2a9a0 }
.computing { --colour: #2f7fb8 } .waiting { --colour: #d3d7dd } .waiting_for_core { --colour: #8d8674 }
.saving, .save { --colour: #e3c01c } .recovering { --colour: #cc79a7 }
</style>
)";

constexpr std::string_view kKinds = R"(<figcaption>
<span class="computing">computing</span> <span class="waiting">waiting in MPI</span>
<span class="waiting_for_core">waiting for a core</span> <span class="saving">saving</span>
<span class="recovering">recovering</span>
</figcaption>)";

constexpr std::string_view kLegend = R"(<figcaption>
<span class="done">done</span> <span class="running">running</span>
<span class="lost">lost, killed or stalled</span> <span class="own">the model's own failure</span>
<span class="moved">stopped or moved</span> <span class="slow">slow</span>
<span class="silent">unreachable</span>
</figcaption>)";

std::string html_table(const ReportTable& table) {
  constexpr std::size_t kLongestUnbroken = 24;
  if (table.rows.empty()) return formatted("<h2>{}: none</h2>\n", table.title);
  std::string html = formatted("<details{}><summary>{}</summary><table>\n<tr>",
                               table.rows.size() <= kMostRowsUnfolded ? " open" : "", table.title);
  for (const std::string& column : table.columns) html += formatted("<th>{}</th>", column);
  for (const Strings& row : table.rows) {
    html += "</tr>\n<tr>";
    for (const std::string& cell : row) {
      html += formatted("<td{}>{}</td>", cell.size() > kLongestUnbroken ? " class=\"long\"" : "",
                        html_text(cell));
    }
  }
  return html + "</tr>\n</table></details>\n";
}

}  // namespace

std::string html_text(const std::string& text) {
  std::string html = printable(text);
  boost::replace_all(html, "&", "&amp;");
  boost::replace_all(html, "<", "&lt;");
  boost::replace_all(html, ">", "&gt;");
  boost::replace_all(html, "\"", "&quot;");
  return html;
}

std::string report_as_html(const Report& report) {
  std::string html = formatted("{0}<title>Tidelock: {1}</title>\n<h1>Report of {1}</h1>\n", kHead,
                               html_text(report.source));
  for (const std::string& line : summary_of(report))
    html += formatted("<p>{}</p>\n", html_text(line));
  if (const std::string timeline = timeline_of(report); !timeline.empty()) {
    html += formatted("<h2>Timeline ({})</h2>\n<figure>{}{}\n{}</figure>\n",
                      html_text(local_time(report.as_of, "%Z")),
                      report.history.time.machines.empty() ? "" : kKinds, kLegend, timeline);
  }
  if (const std::string shares = group_shares_of(report); !shares.empty())
    html +=
        formatted("<h2>Shares over the whole run</h2>\n<figure>{}\n{}</figure>\n", kKinds, shares);
  for (const ReportTable& table : tables_of(report)) html += html_table(table);
  return html + "</html>\n";
}

}  // namespace tidelock::launch
