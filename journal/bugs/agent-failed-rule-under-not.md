# A flag whose rule had failed matched under NOT

**How it showed.** The agent lowers such a flag and records it no more, so `NOT flag` held, which was a false alarm.

**Fix.** It first raises the marker `NAME (may be true)`. No `NOT` term of that flag then matches on that process.

**Cost.** A real match from before the failure may be a gap too.

**Test.** `RulesIT.aFlagOrAGaugeWhoseRuleHasFailedMakesNoMatchUnderNot`.
