// The picture on a report's page.

#include <algorithm>
#include <cmath>

#include "base/format.hpp"
#include "launch/report/page.hpp"
#include "launch/report/tables.hpp"
#include "launch/watch/words.hpp"

namespace tidelock::launch {
namespace {

// In pixels.
constexpr double kLeft = 150;
constexpr double kWidth = 920;
constexpr double kTop = 36;
constexpr double kRowHeight = 20;
constexpr double kLabelHeight = 14;
constexpr double kTallestPanel = 600;
constexpr double kSmallestTrouble = 4;  // so that it shows among a thousand rows

struct Bar {
  double start;
  double end;
  std::string_view style;
  std::string title;

  bool is_trouble() const { return style == "lost" || style == "own" || style == "slow"; }
};

struct Row {
  std::string label;
  std::vector<Bar> bars;
};

struct Panel {
  const char* title;
  std::vector<Row> rows;
};

struct Box {
  double x;
  double y;
  double width;
  double height;
};

std::string rectangle(const Box& box, std::string_view style, const std::string& title) {
  return formatted(
      "<rect class=\"{}\" x=\"{:.1f}\" y=\"{:.2f}\" width=\"{:.1f}\" height=\"{:.2f}\">"
      "<title>{}</title></rect>\n",
      style, box.x, box.y, box.width, box.height, html_text(title));
}

// The waits between jobs, which may be far longer than the jobs, get a narrow band each.
class Axis {
 public:
  explicit Axis(const std::vector<Panel>& panels) {
    std::vector<Stretch> busy;
    for (const Panel& panel : panels) {
      for (const Row& row : panel.rows) {
        for (const Bar& bar : row.bars)
          busy.push_back({bar.start, std::max(bar.end, bar.start + 0.001)});
      }
    }
    std::ranges::sort(busy, {}, &Stretch::start);
    double seconds = 0;
    for (const Stretch& each : busy) {
      if (stretches_.empty() || each.start > stretches_.back().end)
        stretches_.push_back({each.start, each.start});
      double& end = stretches_.back().end;
      seconds += std::max(each.end - end, 0.0);
      end = std::max(end, each.end);
    }
    if (stretches_.empty()) return;
    const auto count = static_cast<double>(stretches_.size());
    gap_ = std::min(12.0, kWidth / 4 / count);
    scale_ = (kWidth - gap_ * (count - 1)) / seconds;
    double x = kLeft;
    for (Stretch& each : stretches_) {
      each.x = x;
      x += (each.end - each.start) * scale_ + gap_;
    }
  }

  bool empty() const { return stretches_.empty(); }

  double x_of(double time) const {
    auto stretch = std::ranges::upper_bound(stretches_, time, {}, &Stretch::start);
    if (stretch != stretches_.begin()) --stretch;
    return stretch->x + (time - stretch->start) * scale_;
  }

  std::string draw(double bottom) const {
    constexpr double kTickSpacing = 75;
    double step = 1;
    for (const double round : {2, 5, 10, 30, 60, 120, 300, 600, 1800, 3600, 7200, 21600, 86400}) {
      if (step * scale_ < kTickSpacing) step = round;
    }
    step *= std::ceil(kTickSpacing / (step * scale_));
    std::string svg;
    std::string day;
    double free_from = 0;
    const auto tick = [&](double time) {
      const double x = x_of(time);
      if (x < free_from) return;
      free_from = x + kTickSpacing - 1;
      const std::string date = local_time(time, "%F");
      svg += formatted(
          "<line x1=\"{0:.1f}\" x2=\"{0:.1f}\" y1=\"{1}\" y2=\"{2:.0f}\"/>"
          "<g text-anchor=\"middle\"><text x=\"{0:.1f}\" y=\"16\">{3}</text>"
          "<text x=\"{0:.1f}\" y=\"30\">{4}</text></g>\n",
          x, kTop, bottom, std::exchange(day, date) == date ? "" : date, local_time(time, "%T"));
    };
    for (std::size_t i = 0; i < stretches_.size(); ++i) {
      const Stretch& each = stretches_[i];
      if (i > 0) {
        const std::string wait = describe_duration(each.start - stretches_[i - 1].end);
        svg +=
            rectangle({each.x - gap_, kTop, gap_, bottom - kTop}, "gap", "nothing ran for " + wait);
      }
      tick(each.start);
      const double first = std::ceil(each.start / step) * step;
      for (int n = 0; first + n * step <= each.end; ++n) tick(first + n * step);
    }
    return svg;
  }

 private:
  struct Stretch {
    double start;
    double end;
    double x = 0;
  };

  std::vector<Stretch> stretches_;
  double gap_ = 0;
  double scale_ = 0;
};

double last_sign_of(const Report& report, const EventHistory::Job& job) {
  return !job.end && &job == &report.history.jobs.back() ? report.as_of : job.last_record;
}

Panel job_panel(const Report& report) {
  Row row;
  for (const EventHistory::Job& job : report.history.jobs) {
    row.bars.push_back({job.start, last_sign_of(report, job), "job", "job " + job.id});
  }
  return {"Jobs", row.bars.empty() ? std::vector<Row>{} : std::vector{row}};
}

Panel machine_panel(const Report& report) {
  const EventHistory& history = report.history;
  std::map<std::string, std::vector<Bar>> by_host;
  const auto add_spell = [&](const EventHistory::Spell& spell, const char* style,
                             const char* word) {
    by_host[spell.host].push_back(
        {spell.start, spell.end.value_or(last_sign_of(report, history.jobs[spell.job])), style,
         formatted("{} was {}: {}", spell.host, word, spell.reason)});
  };
  const auto add_incident = [&](const EventHistory::Incident& each, const char* style) {
    const std::string title = formatted("{}: {}", each.host, describe_incident(each));
    if (each.silent_for > 0)
      by_host[each.host].push_back({each.time - each.silent_for, each.time, "silent", title});
    by_host[each.host].push_back({each.time, each.time, style, title});
  };
  for (const EventHistory::Spell& spell : history.slow) add_spell(spell, "slow", "slow");
  for (const EventHistory::Spell& spell : history.unreachable)
    add_spell(spell, "silent", "unreachable");
  for (const EventHistory::Incident& abort : history.aborts) add_incident(abort, "own");
  for (const EventHistory::Incident& loss : history.losses) add_incident(loss, "lost");
  Panel panel{"Machines in trouble"};
  for (auto& [host, bars] : by_host) panel.rows.push_back({host, std::move(bars)});
  std::ranges::stable_sort(panel.rows, {}, [](const Row& row) { return row.label.size(); });
  return panel;
}

std::string_view style_of(const ensemble::Attempt& attempt) {
  using enum ensemble::Ending;
  const ensemble::Ending ending = attempt.ending;
  if (ending == kMachine || ending == kKilled || ending == kStalled) return "lost";
  if (ending == kPrepare || ending == kProgram || ending == kCheck) return "own";
  return ending == kStopped || ending == kDrained ? "moved" : name_of(ending);
}

Panel member_panel(const Report& report) {
  Panel panel{"Members"};
  for (const ensemble::Member& member : report.ensemble.members) {
    Row& row = panel.rows.emplace_back(Row{member.name});
    for (const ensemble::Attempt& each : member.attempts) {
      if (each.start == 0) continue;
      const double start = unix_seconds(each.start);
      row.bars.push_back({start, start + report.seconds_of(each), style_of(each),
                          formatted("{}, attempt {}, on {}: {}", member.name, each.number,
                                    list_names(each.hosts), describe_end(each))});
    }
  }
  return panel;
}

// Names that are made from parameters may differ at either end.
std::string shortened(const std::string& label) {
  constexpr std::size_t kKept = 9;
  if (label.size() <= 2 * kKept + 2) return label;
  const auto character_at = [&](std::size_t byte) {
    while (byte > 0 && (label[byte] & 0xc0) == 0x80) --byte;
    return byte;
  };
  return formatted("{}…{}", label.substr(0, character_at(kKept)),
                   label.substr(character_at(label.size() - kKept)));
}

// Moves `y` down to the panel's end.
std::string draw_panel(const Panel& panel, const Axis& axis, double& y) {
  if (panel.rows.empty()) return "";
  y += kRowHeight;
  std::string svg =
      formatted("<text y=\"{:.0f}\" font-weight=\"600\">{}</text>\n", y - 5, panel.title);
  std::string on_top;
  const double height =
      std::min(kRowHeight, kTallestPanel / static_cast<double>(panel.rows.size()));
  std::size_t labelled = 1;
  for (int n = 0; static_cast<double>(labelled) * height < kLabelHeight; ++n)
    labelled *= n % 2 == 0 ? 5 : 2;
  for (std::size_t i = 0; i < panel.rows.size(); ++i, y += height) {
    const double middle = y + height / 2;
    if (i % labelled == 0) {
      svg += formatted("<text x=\"{}\" y=\"{:.1f}\" text-anchor=\"end\">{}</text>\n", kLeft - 8,
                       middle + 4, html_text(shortened(panel.rows[i].label)));
    }
    for (const Bar& bar : panel.rows[i].bars) {
      const double least = bar.is_trouble() ? kSmallestTrouble : 0.5;
      const double thickness = std::max(height > 4 ? height * 0.8 : height, least);
      const double x = axis.x_of(bar.start);
      const Box box{x, middle - thickness / 2, std::max(axis.x_of(bar.end) - x, least), thickness};
      (bar.is_trouble() ? on_top : svg) += rectangle(box, bar.style, bar.title);
    }
  }
  return svg + on_top;
}

}  // namespace

std::string timeline_of(const Report& report) {
  const std::vector panels{job_panel(report), machine_panel(report), member_panel(report)};
  const Axis axis(panels);
  if (axis.empty()) return "";
  double y = kTop;
  std::string drawn;
  for (const Panel& panel : panels) drawn += draw_panel(panel, axis, y);
  return formatted(
      "<svg viewBox=\"0 0 {} {:.0f}\" role=\"img\" aria-label=\"timeline\">\n{}{}</svg>",
      kLeft + kWidth + 40, y + 8, axis.draw(y + 4), drawn);
}

}  // namespace tidelock::launch
