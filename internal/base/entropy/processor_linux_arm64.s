#include "textflag.h"

// func executeRNDR() (value uint64, isValid bool)
TEXT ·executeRNDR(SB), NOSPLIT, $0-9
	MRS  RNDR, R0 // It sets the flag Z after a failure.
	CSET NE, R1
	MOVD R0, value+0(FP)
	MOVB R1, isValid+8(FP)
	RET
