// Substitutes keep the groups whole, but the regulars grow fewer. When a third of those have
// failed, every group halts, its substitutes end, and the survivors start recruits in their slots.
#pragma once

namespace ensemble {

bool needs_recruits();  // does not communicate, and is soon the same on every rank

// Collective over the survivors, of which each brings the substitutes that it has dismissed.
// If it returns true, they and the recruits go on to `enrol`.
bool start_recruits(int full_size, int substitutes);
bool report_for_duty();  // a recruit's side of that. If false, it must end
void enrol(bool is_recruit);

}  // namespace ensemble
