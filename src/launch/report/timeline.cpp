// The picture on a report's page.

#include <algorithm>
#include <cmath>

#include "base/format.hpp"
#include "launch/report/page.hpp"
#include "launch/report/time_parts.hpp"
#include "launch/tool/holdups.hpp"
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

  bool is_trouble() const {
    return style == "lost" || style == "own" || style == "slow" || style == "moved";
  }
};

struct Row {
  std::string label;
  std::vector<Bar> bars;
  // Drawn behind the bars: how the ranks' time was shared out between each two samples.
  std::vector<std::vector<TimeHistory::Sample>> series;
};

struct Panel {
  const char* title;
  std::vector<Row> rows;
  double row_height = kRowHeight;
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
        for (const auto& samples : row.series)
          busy.push_back({samples.front().time, samples.back().time + 0.001});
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

Panel whole_panel(const Report& report) {
  constexpr int kSamples = 150;
  constexpr double kHeight = 110;
  std::vector<std::vector<const TimeHistory::Machine*>> by_job(report.history.jobs.size());
  for (const auto& [key, machine] : report.history.time.machines)
    by_job[machine.job].push_back(&machine);
  Row row{"all ranks"};
  for (const auto& machines : by_job) {
    if (machines.empty()) continue;
    double start = HUGE_VAL;
    double end = 0;
    for (const TimeHistory::Machine* machine : machines) {
      start = std::min(start, machine->samples.front().time);
      end = std::max(end, machine->samples.back().time);
    }
    auto& samples = row.series.emplace_back();
    for (int n = 0; n <= kSamples; ++n) {
      TimeHistory::Sample& sum = samples.emplace_back();
      sum.time = start + (end - start) * n / kSamples;
      for (const auto* machine : machines) sum.spent.add(machine->spent_until(sum.time));
    }
  }
  return {"Where the time went", row.series.empty() ? std::vector<Row>{} : std::vector{row},
          kHeight};
}

// Events that would be drawn in the same place share a bar.
Row event_row(const Report& report, const std::vector<TimeHistory::Entry>& entries,
              const char* noun, const auto& make_bar) {
  Row row{formatted("{}s", noun)};
  double seconds = 0;
  for (const EventHistory::Job& job : report.history.jobs) seconds += job.last_record - job.start;
  std::size_t together = 0;
  double first = 0;
  for (const auto& [job, event] : entries) {
    if (together == 0 || event.time - first > seconds / kWidth) {
      row.bars.push_back(make_bar(event));
      first = event.time;
      together = 1;
    } else {
      row.bars.back().title = counted(++together, noun);
    }
  }
  return row;
}

bool is_move(const std::string& cause) {
  return cause == "drained" || cause == "slow" || cause == "moved";
}

Panel event_panel(const Report& report) {
  const TimeHistory& time = report.history.time;
  Panel panel{"Saves, restarts and moves"};
  panel.rows.push_back(event_row(report, time.saves, "save", [](const Event& save) {
    return Bar{
        save.time, save.time, "save",
        formatted("{}, step {}: {:.1f} MB, paused {:.0f} ms, safe after {:.0f} ms", save.name,
                  save.step.value_or(0), save.bytes / 1e6, save.pause * 1000, save.seconds * 1000)};
  }));
  for (const bool moves : {false, true}) {
    std::vector<TimeHistory::Entry> entries;
    std::ranges::copy_if(time.restarts, std::back_inserter(entries),
                         [=](const auto& each) { return is_move(each.event.cause) == moves; });
    panel.rows.push_back(
        event_row(report, entries, moves ? "move" : "restart", [=](const Event& each) {
          return Bar{each.time - each.seconds, each.time, moves ? "moved" : "lost",
                     describe_restart(each)};
        }));
  }
  std::erase_if(panel.rows, [](const Row& row) { return row.bars.empty(); });
  return panel;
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
  std::map<std::string, Row, decltype(&comes_before)> rows(comes_before);
  for (auto& [host, bars] : by_host) rows[host] = {host, std::move(bars)};
  for (const auto& [key, machine] : history.time.machines) {
    if (machine.last.spent.total() <= 0) continue;
    rows[machine.host].label = machine.host;
    rows[machine.host].series.push_back(machine.samples);
  }
  Panel panel{history.time.machines.empty() ? "Machines in trouble" : "Machines"};
  for (auto& [host, row] : rows) panel.rows.push_back(std::move(row));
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

Panel team_panel(const Report& report) {
  Panel panel{"Teams"};
  for (const auto& [key, attempt] : report.history.time.attempts) {
    const std::string label = formatted("team {}", std::get<0>(key));
    if (panel.rows.empty() || panel.rows.back().label != label) panel.rows.push_back({label});
    const std::string cause = attempt.end ? attempt.end->cause : "running";
    const double end =
        attempt.end ? attempt.end->time : last_sign_of(report, report.history.jobs[attempt.job]);
    const std::string title =
        formatted("{}, attempt {}: {}", label, std::get<2>(key),
                  attempt.end && !attempt.end->reason.empty() ? attempt.end->reason : cause);
    std::vector<Bar>& bars = panel.rows.back().bars;
    bars.push_back({attempt.start, end, cause == "done" ? "done" : "running", title});
    if (cause == "done" || cause == "running") continue;
    bars.push_back({end, end,
                    is_move(cause) || cause == "stopped" ? "moved"
                    : cause == "program"                 ? "own"
                                                         : "lost",
                    title});
  }
  return panel;
}

// Waiting is the background, and so comes last.
auto kinds_as_drawn() {
  auto kinds = Spent::kKinds;
  std::stable_partition(kinds.begin(), kinds.end(),
                        [](auto kind) { return kind.seconds != &Spent::waiting; });
  return kinds;
}

// One shape for each kind, piled up from the bottom.
std::string draw_series(const Row& row, const std::vector<TimeHistory::Sample>& samples,
                        const Axis& axis, double top, double height) {
  std::vector<double> levels(samples.size());
  std::string svg;
  for (const Spent::Kind& kind : kinds_as_drawn()) {
    if (samples.back().spent.share(kind.seconds) <= 0) continue;
    std::string path = formatted("M{:.1f} {:.1f}", axis.x_of(samples[0].time), top + height);
    for (std::size_t i = 1; i < samples.size(); ++i) {
      levels[i] += std::max((samples[i].spent - samples[i - 1].spent).share(kind.seconds), 0.0);
      path += formatted("V{:.1f}H{:.1f}", top + height * (1 - std::min(levels[i], 1.0)),
                        axis.x_of(samples[i].time));
    }
    svg.insert(0,
               formatted("<path class=\"{}\" d=\"{}V{:.1f}z\"/>", kind.name, path, top + height));
  }
  return formatted("<g><title>{}: {}</title>{}</g>\n", html_text(row.label),
                   describe_shares(samples.back().spent), svg);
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
      std::min(panel.row_height, kTallestPanel / static_cast<double>(panel.rows.size()));
  std::size_t labelled = 1;
  for (int n = 0; static_cast<double>(labelled) * height < kLabelHeight; ++n)
    labelled *= n % 2 == 0 ? 5 : 2;
  for (std::size_t i = 0; i < panel.rows.size(); ++i, y += height) {
    const double middle = y + height / 2;
    if (i % labelled == 0) {
      svg += formatted("<text x=\"{}\" y=\"{:.1f}\" text-anchor=\"end\">{}</text>\n", kLeft - 8,
                       middle + 4, html_text(shortened(panel.rows[i].label)));
    }
    const double full = height > 4 ? height - std::min(height * 0.2, 4.0) : height;
    for (const auto& samples : panel.rows[i].series)
      svg += draw_series(panel.rows[i], samples, axis, middle - full / 2, full);
    for (const Bar& bar : panel.rows[i].bars) {
      const double least = bar.is_trouble() ? kSmallestTrouble : bar.style == "save" ? 1.5 : 0.5;
      // A spell leaves most of its machine's shares to be seen.
      const bool is_band =
          !panel.rows[i].series.empty() && (bar.style == "slow" || bar.style == "silent");
      const double thickness = std::max(is_band ? full / 4 : full, least);
      const double x = axis.x_of(bar.start);
      const Box box{x, middle - thickness / 2, std::max(axis.x_of(bar.end) - x, least), thickness};
      (bar.is_trouble() ? on_top : svg) += rectangle(box, bar.style, bar.title);
    }
  }
  return svg + on_top;
}

std::string picture(const char* label, const std::string& drawn, double bottom) {
  return formatted("<svg viewBox=\"0 0 {} {:.0f}\" role=\"img\" aria-label=\"{}\">\n{}</svg>",
                   kLeft + kWidth + 40, bottom + 8, label, drawn);
}

}  // namespace

std::string timeline_of(const Report& report) {
  const std::vector panels{job_panel(report),     whole_panel(report), event_panel(report),
                           machine_panel(report), team_panel(report),  member_panel(report)};
  const Axis axis(panels);
  if (axis.empty()) return "";
  double y = kTop;
  std::string drawn;
  for (const Panel& panel : panels) drawn += draw_panel(panel, axis, y);
  return picture("timeline", axis.draw(y + 4) + drawn, y);
}

std::string group_shares_of(const Report& report) {
  Panel panel{""};
  for (const Crew& sum : sum_by_group(report.history.time.crews_of({}))) {
    Row& row = panel.rows.emplace_back(Row{sum.group});
    const std::string title = formatted("{}: {}", sum.group, describe_shares(sum.spent));
    double start = 0;
    for (const Spent::Kind& kind : kinds_as_drawn()) {
      const double share = sum.spent.share(kind.seconds);
      if (share > 0) row.bars.push_back({start, start + share, kind.name, title});
      start += share;
    }
  }
  const Axis axis({panel});
  if (axis.empty()) return "";
  double y = kLabelHeight / 2 - kRowHeight;
  const std::string drawn = draw_panel(panel, axis, y);
  return picture("shares", drawn, y);
}

}  // namespace tidelock::launch
