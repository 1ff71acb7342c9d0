#include "textflag.h"

// func executeRDRAND() (value uint64, isValid bool)
TEXT ·executeRDRAND(SB), NOSPLIT, $0-9
	RDRANDQ AX
	SETCS   isValid+8(FP)
	MOVQ    AX, value+0(FP)
	RET
